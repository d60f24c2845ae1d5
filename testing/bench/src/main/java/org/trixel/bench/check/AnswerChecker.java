package org.trixel.bench.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryKind;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Halo;
import org.trixel.model.time.Calendar;
import org.trixel.synthetic.Cutout;
import org.trixel.synthetic.SyntheticProduct;

/**
 * Checks a benchmark's answers once the timing is over. Every job's count of scanned cells is checked. For a sample of
 * the jobs, some groups of the result are also compared bit for bit: the checker regenerates just the synthetic cells
 * that those groups need, and has the Python reference implementation compute them.
 */
public final class AnswerChecker {
    /** The reference's time grows with the square of a group's steps. */
    private static final long MAX_WINDOW_MILLIS = 4000 * Calendar.HOUR_MILLIS;

    private static final ObjectMapper JSON = new ObjectMapper();

    private final Path folder;

    /** The input of {@code check.py}. */
    record Case(String label, String job, List<Cutout> inputs, String found) {}

    /** @param folder where the evidence of a wrong answer is left */
    public AnswerChecker(Path folder) {
        this.folder = folder;
    }

    /** @param jobsToCompare are taken from each kind in turn */
    public CheckVerdict check(List<JobAnswer> answers, int jobsToCompare) throws IOException {
        List<String> wrong = new ArrayList<>(answers.parallelStream()
                .flatMap(answer -> miscount(answer).stream())
                .toList());
        List<JobAnswer> chosen = choose(answers, jobsToCompare);
        Path cases = Files.createTempDirectory(Files.createDirectories(folder), "check-");
        chosen.parallelStream().forEach(answer -> write(answer, cases));
        List<String> mismatches = PythonScripts.run("check.py", cases);
        if (mismatches.isEmpty()) {
            MoreFiles.deleteRecursively(cases, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        wrong.addAll(mismatches);
        int groups = chosen.stream()
                .flatMap(answer -> answer.sample().windows().stream())
                .mapToInt(CheckWindow::groupCount)
                .sum();
        return new CheckVerdict(answers.size(), chosen.size(), groups, wrong);
    }

    private static Optional<String> miscount(JobAnswer answer) {
        long expected = answer.query().drivingCells();
        return answer.report().cellsScanned() == expected
                ? Optional.empty()
                : Optional.of("%s scanned %d cells, but should have scanned %d"
                        .formatted(label(answer), answer.report().cellsScanned(), expected));
    }

    private static List<JobAnswer> choose(List<JobAnswer> answers, int count) {
        List<JobAnswer> shuffled = new ArrayList<>(
                answers.stream().filter(AnswerChecker::isAffordable).toList());
        Collections.shuffle(shuffled, new Random(answers.size()));
        Map<QueryKind, Integer> seen = new HashMap<>();
        SortedMap<Integer, List<JobAnswer>> rounds = new TreeMap<>();
        for (JobAnswer answer : shuffled) {
            rounds.computeIfAbsent(seen.merge(answer.query().kind(), 1, Integer::sum), _ -> new ArrayList<>())
                    .add(answer);
        }
        return rounds.values().stream().flatMap(List::stream).limit(count).toList();
    }

    private static boolean isAffordable(JobAnswer answer) {
        return answer.sample().windows().stream()
                .map(window -> window.query().time())
                .allMatch(time -> time.end() - time.start() <= MAX_WINDOW_MILLIS);
    }

    private static void write(JobAnswer answer, Path cases) {
        List<CheckWindow> windows = answer.sample().windows();
        for (int index = 0; index < windows.size(); index++) {
            BenchQuery query = windows.get(index).query();
            Case contents = new Case(
                    label(answer),
                    query.text(),
                    inputs(query),
                    windows.get(index).table());
            try {
                JSON.writeValue(
                        cases.resolve(answer.report().nameInLogs() + "-" + index + ".json")
                                .toFile(),
                        contents);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** No join reaches further than its partner's halo. A window needs both datasets cut to the same grid. */
    private static List<Cutout> inputs(BenchQuery query) {
        SyntheticProduct partner = query.mask().partner();
        Halo reach = partner.dataset().halo();
        Box reached = TrixelCover.around(query.region(), reach.millimetres());
        return List.of(
                query.driver().cutout(query.time(), reached),
                partner.cutout(query.time().widenedBy(reach.millis()), reached));
    }

    private static String label(JobAnswer answer) {
        return "Job %s (%s)"
                .formatted(answer.report().nameInLogs(), answer.query().kind());
    }
}
