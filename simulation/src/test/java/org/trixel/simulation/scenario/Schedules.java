package org.trixel.simulation.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.rpc.Waits;
import org.trixel.simulation.jvm.NodeLogs;
import org.trixel.simulation.jvm.SimulatedJvm;

/** Plays schedules in simulated JVMs. Each JVM plays one at a time, since its clock is that schedule's. */
public final class Schedules {
    private final Path folder;
    private final SimulatedJvm jvm;

    public Schedules(Path folder) throws IOException {
        this.folder = folder;
        jvm = new SimulatedJvm(folder);
    }

    /** Returns the outcomes in the order of the seeds. */
    public List<Outcome> play(List<Long> seeds, int jvms) {
        Map<Long, Outcome> outcomes = new ConcurrentHashMap<>();
        Crew.forEach(Lists.partition(seeds, Math.ceilDiv(seeds.size(), jvms)), some -> {
            Path output = folder.resolve(UUID.randomUUID() + ".log");
            playInOneJvm(some, false, output).forEach(outcome -> outcomes.put(outcome.seed(), outcome));
        });
        return seeds.stream().map(outcomes::get).toList();
    }

    /** Writes every message, fault and line of the nodes' logs to a file. */
    public Outcome replay(long seed, Path trace) {
        return playInOneJvm(List.of(seed), true, trace).getFirst();
    }

    private List<Outcome> playInOneJvm(List<Long> seeds, boolean verbose, Path output) {
        List<String> arguments = new ArrayList<>(
                List.of(folder.resolve(UUID.randomUUID().toString()).toString(), String.valueOf(verbose)));
        seeds.forEach(seed -> arguments.add(seed.toString()));
        List<String> options = List.of("-Dslf4j.provider=" + NodeLogs.class.getName());
        try {
            Process process = jvm.command(Player.class, options, arguments)
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();
            try {
                int status = Waits.join(process.onExit()).exitValue();
                List<String> lines = Files.readAllLines(output);
                checkState(
                        status == 0,
                        "The simulated JVM failed: %s",
                        lines.subList(Math.max(0, lines.size() - 30), lines.size()));
                return lines.stream()
                        .filter(line -> line.startsWith(Outcome.PREFIX))
                        .map(Outcome::parse)
                        .toList();
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
