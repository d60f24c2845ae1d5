package org.trixel.simulation.oracle;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.client.JobReport;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;
import org.trixel.simulation.world.World;

/**
 * A {@link ResultSink} that compares each block of a job's result with the oracle's answer as it arrives. Every block
 * must be right, even one that a later block repeats.
 */
public final class Received implements ResultSink {
    private static final List<Double> EMPTY = List.of(0.0, Double.NaN, Double.NaN, Double.NaN);

    private final World world;
    private final History history;
    private final Question question;
    private final Set<String> seen = new HashSet<>();
    private Question.@Nullable Answer expected;
    private long snapshot;
    private boolean finished;

    public Received(World world, History history, Question question) {
        this.world = world;
        this.history = history;
        this.question = question;
    }

    private Question.Answer expected() {
        return requireNonNull(expected, "The result has not begun");
    }

    static String denseGroup(long index) {
        return "group " + index;
    }

    static String sparseGroup(long day, long trixel) {
        return "trixel " + trixel + " on day " + day;
    }

    @Override
    public void begin(ResultLayout layout) {
        world.check(expected == null, "A result began twice");
        snapshot = layout.snapshot();
        expected = question.answerAt(history, snapshot);
    }

    @Override
    public void accept(ResultBlock block) {
        for (int index = 0; index < block.values()[0].length; index++) {
            int at = index;
            String group = switch (block) {
                case ResultBlock.Dense dense -> denseGroup(dense.firstGroup() + index);
                case ResultBlock.Sparse sparse -> sparseGroup(sparse.periods()[index], sparse.trixels()[index]);
            };
            List<Double> got = Stream.of(block.values()).map(entry -> entry[at]).toList();
            List<Double> right = expected().groups().getOrDefault(group, EMPTY);
            world.check(got.equals(right), "Wrong answer: %s of %s is %s, not %s", group, question, got, right);
            seen.add(group);
        }
    }

    @Override
    public void finish() {
        finished = true;
        world.check(seen.containsAll(expected().groups().keySet()), "The result of %s lacks groups", question);
    }

    /** @param oldest and {@code newest} are the versions between which the job's snapshot must lie */
    public void checkReport(JobReport report, long oldest, long newest) {
        world.check(finished && report.snapshot() == snapshot, "The report is not of the result");
        world.check(
                oldest <= snapshot && snapshot <= newest,
                "Wrong snapshot: %d is not from %d to %d",
                snapshot,
                oldest,
                newest);
        Question.Answer got = new Question.Answer(
                report.cellsScanned(),
                report.unmatched().getOrDefault("p", 0L),
                expected().groups());
        world.check(got.equals(expected), "Wrong counts: %s, not %s", got, expected());
        world.check(report.usage().getCrossSite().getRaw() == 0, "The job reports raw bytes across sites");
        if (got.unmatched() < got.cellsScanned()) {
            world.count("partners found by " + question.partners());
        }
        if (report.cellsReused() > 0) {
            world.count("job " + (report.cellsReused() < got.cellsScanned() ? "partly" : "wholly") + " from summaries");
        }
        if (report.usage().getRetriedTasks() > 0) {
            world.count("job done after retries");
        }
    }
}
