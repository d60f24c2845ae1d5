package org.trixel.bench.command;

import static org.trixel.bench.command.BenchReportText.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.bench.check.CheckVerdict;
import org.trixel.bench.tail.NodeWatch;
import org.trixel.bench.tail.PhaseReport;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.synthetic.ArchiveSpec;

/** The output of {@code trixel bench tail}: a report for each phase, the failures, and the verdict on the answers. */
record TailFigures(
        int cores, ArchiveSpec archive, List<PhaseReport> phases, List<String> failures, CheckVerdict check) {
    private static final List<String> HEADER = List.of(
            "PHASE",
            "SMALL",
            "P50 S",
            "P99 S",
            "MAX S",
            "LARGE/H",
            "M CELLS/S/CORE",
            "LARGE MAX S",
            "SPILLED",
            "CATALOG P50/P99 S",
            "NODE GIB",
            "DISK MB/S",
            "CORES AFTER CANCEL",
            "FAILED");

    String describe() {
        List<String> lines = new ArrayList<>();
        lines.add(format(
                "On %s, with %s of data:", HumanFormat.count(cores, "core"), HumanFormat.count(archive.days(), "day")));
        phases.stream()
                .flatMap(phase -> phase.mix().shortfalls().stream())
                .distinct()
                .forEach(line -> lines.add("Archive too small: " + line));
        phases.stream()
                .flatMap(phase -> Optional.ofNullable(phase.flood()).stream())
                .forEach(flood -> lines.add(format(
                        "The flooding user was refused %s, and got %.1f times the work of another user.",
                        HumanFormat.count(flood.refused(), "time"), flood.timesAFairShare())));
        lines.add(failures.isEmpty() ? "Nothing failed." : BenchReportText.problems("FAILED", failures));
        lines.add(BenchReportText.of(check));
        List<List<String>> rows = new ArrayList<>(List.of(HEADER));
        phases.forEach(phase -> rows.add(row(phase)));
        lines.add(HumanFormat.table(rows));
        return String.join("\n", lines);
    }

    private static List<String> row(PhaseReport phase) {
        NodeWatch.Usage nodes = phase.nodes();
        return List.of(
                phase.phase().toString(),
                HumanFormat.count(phase.small().count()),
                format("%.2f", phase.small().p50()),
                format("%.2f", phase.small().p99()),
                format("%.2f", phase.small().max()),
                format("%,.0f", phase.mix().largeJobsPerHour()),
                format("%.0f", phase.mix().cellsPerSecondPerCore() / 1e6),
                format("%.1f", phase.large().max()),
                HumanFormat.count(phase.spilledJobs()),
                format(
                        "%.2f / %.2f",
                        phase.catalogWrites().p50(), phase.catalogWrites().p99()),
                nodes == null ? "-" : format("%.2f", nodes.peakResidentBytes() / 0x1p30),
                nodes == null ? "-" : format("%.0f", nodes.diskBytesASecond() / 1e6),
                nodes == null ? "-" : format("%.1f", nodes.coresAfterCancelling()),
                HumanFormat.count(phase.failures().size()));
    }
}
