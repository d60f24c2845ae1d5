package org.trixel.bench.command;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.bench.overload.OverloadBenchmark;
import org.trixel.bench.overload.OverloadBenchmark.Phase;
import org.trixel.bench.overload.OverloadBenchmark.Window;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.ScratchCluster;
import org.trixel.cli.federation.ClusterOptions;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cluster.ClusterSpec;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trixel bench overload}: runs the {@link OverloadBenchmark}, and prints what ended in each few seconds. */
@Command(
        name = "overload",
        sortOptions = false,
        description = {
            "Offers tiny jobs at fixed rates, and counts those that finish, are refused or fail.",
            "It uses the federation in TRIXEL_URL, or else starts 3 sites of 6 nodes with one processor each."
        })
final class OverloadCommand extends StagedCommand {
    private static final Pattern PHASE = Pattern.compile("(\\d{1,5})(?:\\+(\\d{1,5}))?/(\\d{1,4})");

    @Parameters(
            paramLabel = "RATE[+SCRIPT]/SECONDS",
            description = "Jobs a second from 500 users, and from one more (default: 20/10 200/30 3000/30 200/20).")
    List<String> phases = List.of("20/10", "200/30", "3000/30", "200/20");

    @Option(names = "--every", paramLabel = "N", description = "The seconds in a row of the table (default: 5).")
    int every = 5;

    @Option(names = "--timeout", paramLabel = "T", description = "How long to wait without progress (default: 30s).")
    Duration timeout = Duration.ofSeconds(30);

    @Option(names = "--output", paramLabel = "DIR", description = "For scratch files (default: bench-output).")
    Path output = Path.of("bench-output");

    @Mixin
    ClusterOptions shape;

    record Report(List<Window> windows) {}

    @Override
    boolean perform() throws IOException {
        List<Phase> parsed = phases.stream().map(OverloadCommand::parse).toList();
        if (every < 1 || timeout.isZero()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--every and --timeout must be above 0.");
        }
        if (!System.getenv().getOrDefault("TRIXEL_URL", "").isBlank()) {
            return measure(System.getenv(), parsed);
        }
        ClusterSpec spec = shape.applyTo(ClusterSpec.of(3, 6).withProcessors(1));
        try (ScratchCluster scratch = stage("Starting a local federation", () -> new ScratchCluster(output, spec))) {
            return measure(scratch.cluster().environment(scratch.cluster().nodes()), parsed);
        }
    }

    private static Phase parse(String text) {
        Matcher phase = PHASE.matcher(text);
        if (!phase.matches()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "'%s' is no phase. Write 200/30, or 50+2000/30.", text);
        }
        return new Phase(
                Integer.parseInt(phase.group(1)),
                Integer.parseInt(requireNonNullElse(phase.group(2), "0")),
                Integer.parseInt(phase.group(3)));
    }

    private boolean measure(Map<String, String> environment, List<Phase> parsed) {
        List<Window> windows;
        try (ClientPool clients = new ClientPool(environment, timeout);
                ClientPool scriptsClients = new ClientPool(environment, timeout)) {
            windows = new OverloadBenchmark(clients, scriptsClients)
                    .run(
                            parsed,
                            every,
                            phase -> terminal()
                                    .note("Offering %d jobs a second.".formatted(phase.rate() + phase.scriptRate())));
        }
        terminal().answer(new Report(windows), () -> describe(windows));
        return windows.stream().allMatch(window -> window.others().isEmpty());
    }

    private String describe(List<Window> windows) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("from s", "kind", "offered/s", "done/s", "p50 s", "p99 s", "refused/s", "p50 s", "failed"));
        windows.stream()
                .filter(window ->
                        !window.kind().equals("ingest") || !window.others().isEmpty())
                .forEach(window -> rows.add(List.of(
                        String.valueOf(window.fromSecond()),
                        window.kind(),
                        String.valueOf(window.offered() / every),
                        String.valueOf(window.done().count() / every),
                        seconds(window.done().p50()),
                        seconds(window.done().p99()),
                        String.valueOf(window.refused().count() / every),
                        seconds(window.refused().p50()),
                        window.others().isEmpty() ? "" : window.others().toString())));
        return HumanFormat.table(rows);
    }

    private static String seconds(double seconds) {
        return String.format(Locale.ROOT, "%.2f", seconds);
    }
}
