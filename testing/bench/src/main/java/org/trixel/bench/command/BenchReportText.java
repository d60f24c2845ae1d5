package org.trixel.bench.command;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.trixel.bench.check.CheckVerdict;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.bench.run.MainJob;
import org.trixel.bench.run.MixReport;
import org.trixel.bench.run.PointSeries;
import org.trixel.cli.terminal.HumanFormat;

/** Formats the reports of {@code trixel bench} as text for the terminal. */
final class BenchReportText {
    private static final int MAX_PROBLEMS_SHOWN = 5;

    private BenchReportText() {}

    static String of(ArchiveLoader.Report load) {
        return format(
                "%s: %s cells in %.1f s, %.1f M cells/s a client core; %s a copy, %.3f bytes a cell.",
                load.dataset(),
                HumanFormat.count(load.cells()),
                load.seconds(),
                load.cellsPerSecondPerClientCore() / 1e6,
                HumanFormat.bytes(load.bytes()),
                load.bytesPerCell());
    }

    static String ofReuse(double share) {
        return format(
                "WITH REUSE: summaries served %.0f%% of all jobs' cells, so these are not speeds of scans.",
                100 * share);
    }

    static String of(MainJob.Report main) {
        return format(
                "Main job alone: %s cells in %.3f s (median of %d, from %.3f to %.3f), %.0f M cells/s a core; %.3f bytes read a cell; %s between sites.",
                HumanFormat.count(main.cells()),
                main.medianSeconds(),
                main.seconds().size(),
                Collections.min(main.seconds()),
                Collections.max(main.seconds()),
                main.cellsPerSecondPerCore() / 1e6,
                main.bytesReadPerCell(),
                HumanFormat.bytes(main.crossSiteBytes()));
    }

    static String of(PointSeries.Report points) {
        return format(
                "A point's %s: %.3f s (median of %d places, from %.3f to %.3f); %s read.",
                HumanFormat.count(points.steps(), "hour"),
                points.medianSeconds(),
                points.seconds().size(),
                Collections.min(points.seconds()),
                Collections.max(points.seconds()),
                HumanFormat.bytes(points.bytesRead()));
    }

    static String of(MixReport mix) {
        List<List<String>> rows = new ArrayList<>(List.of(List.of("  KIND", "COUNT", "P50", "P99", "MAX")));
        mix.byKind()
                .forEach((kind, waits) -> rows.add(List.of(
                        "  " + kind,
                        HumanFormat.count(waits.count()),
                        seconds(waits.p50()),
                        seconds(waits.p99()),
                        seconds(waits.max()))));
        List<String> lines = new ArrayList<>(List.of(
                format("The mix, for %.0f s:", mix.end() - mix.start()),
                format(
                        "  Small jobs: p50 %s, p99 %s, of %d.",
                        seconds(mix.small().p50()),
                        seconds(mix.small().p99()),
                        mix.small().count()),
                format(
                        "  Large jobs: %,.0f an hour (%d finished; %,.0f an hour by the work done), %.0f M cells/s a core.",
                        mix.largeJobsPerHour(),
                        mix.largeJobs(),
                        mix.largeJobsPerHourByWork(),
                        mix.cellsPerSecondPerCore() / 1e6),
                format(
                        "  Jobs sent %s between sites. The driver used %.2f cores.",
                        HumanFormat.bytes(mix.crossSiteBytes()), mix.driverCores()),
                HumanFormat.table(rows)));
        mix.shortfalls().forEach(line -> lines.add("  Archive too small: " + line));
        lines.add(mix.failures().isEmpty() ? "  Nothing failed." : problems("FAILED", mix.failures()));
        return String.join("\n", lines);
    }

    static String of(CheckVerdict verdict) {
        return "Checked the cell counts of %s, and %s of %s against the reference. %s"
                .formatted(
                        HumanFormat.count(verdict.jobsCounted(), "job"),
                        HumanFormat.count(verdict.groupsCompared(), "group"),
                        HumanFormat.count(verdict.jobsCompared(), "job"),
                        verdict.wrong().isEmpty() ? "Every bit agrees." : "\n" + problems("WRONG", verdict.wrong()));
    }

    static String problems(String title, List<String> all) {
        return all.stream()
                .limit(MAX_PROBLEMS_SHOWN)
                .collect(Collectors.joining("\n    ", "  " + all.size() + " " + title + ", among them:\n    ", ""));
    }

    private static String seconds(double seconds) {
        return format("%.3f s", seconds);
    }

    @FormatMethod
    static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
