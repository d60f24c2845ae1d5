package org.trixel.bench.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * The outcome of an {@link AnswerChecker}'s run.
 *
 * @param jobsCounted had their {@code cells_scanned} checked
 * @param jobsCompared had {@code groupsCompared} groups in all compared with the reference
 * @param wrong a line for each wrong answer
 */
public record CheckVerdict(int jobsCounted, int jobsCompared, int groupsCompared, List<String> wrong) {
    public CheckVerdict plus(CheckVerdict other) {
        return new CheckVerdict(
                jobsCounted + other.jobsCounted,
                jobsCompared + other.jobsCompared,
                groupsCompared + other.groupsCompared,
                Stream.concat(wrong.stream(), other.wrong.stream()).toList());
    }
}
