package org.trixel.simulation.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.simulation.jvm.NodeLogs;
import org.trixel.simulation.jvm.SimulatedJvm;

/**
 * Launches simulated JVMs to play schedules, and collects their outcomes. Each JVM plays one schedule at a time, since
 * it has only one virtual clock.
 */
public final class Schedules {
    /** Another machine: one core, other compiled code, many collections, and no soft reference kept for long. */
    private static final List<String> CRAMPED = List.of(
            "-XX:ActiveProcessorCount=1", "-XX:TieredStopAtLevel=1", "-Xmn32m", "-XX:SoftRefLRUPolicyMSPerMB=0");

    private static final int LAST_LINES = 30;

    private final Path folder;
    private final SimulatedJvm jvm;
    private final Class<?> player;

    /** @param player the main class: {@link Player}, or one that hands it another script */
    public Schedules(Path folder, SimulatedJvm jvm, Class<?> player) {
        this.folder = folder;
        this.jvm = jvm;
        this.player = player;
    }

    /** Returns the outcomes in the order of the seeds. */
    public List<Outcome> play(List<Long> seeds, int jvms, String... jvmOptions) {
        Map<Long, Outcome> outcomes = new ConcurrentHashMap<>();
        TaskGroup.forEach(Lists.partition(seeds, Math.ceilDiv(seeds.size(), jvms)), some -> {
            playInOneJvm(some, false, List.of(jvmOptions), newLog())
                    .forEach(outcome -> outcomes.put(outcome.seed(), outcome));
        });
        return seeds.stream().map(outcomes::get).toList();
    }

    /** Writes every message, fault and line of the nodes' logs to a file. */
    public Outcome replay(long seed, Path trace) {
        return playInOneJvm(List.of(seed), true, List.of(), trace).getFirst();
    }

    /**
     * Plays the seeds forwards in one JVM and backwards in a different one. Both are traced from the start, since a
     * lapse need not recur.
     *
     * @return for each seed whose two runs differ, where they part
     */
    public List<String> findDivergences(List<Long> seeds) throws IOException {
        Path forwardTrace = newLog();
        Path backwardTrace = newLog();
        CompletableFuture<List<Outcome>> pending =
                CompletableFuture.supplyAsync(() -> playInOneJvm(seeds.reversed(), true, CRAMPED, backwardTrace));
        List<Outcome> forwards = playInOneJvm(seeds, true, List.of(), forwardTrace);
        List<Outcome> backwards = pending.join().reversed();
        checkState(
                forwards.stream().map(Outcome::traceHash).distinct().count() == seeds.size(),
                "Different seeds gave the same trace: %s",
                forwards);
        List<String> divergences = new ArrayList<>();
        for (int i = 0; i < seeds.size(); i++) {
            if (!forwards.get(i).equals(backwards.get(i))) {
                divergences.add(Divergence.describe(seeds.get(i), forwardTrace, backwardTrace));
            }
        }
        return divergences;
    }

    private Path newLog() {
        return folder.resolve(UUID.randomUUID() + ".log");
    }

    private List<Outcome> playInOneJvm(List<Long> seeds, boolean verbose, List<String> jvmOptions, Path output) {
        List<String> arguments = new ArrayList<>(
                List.of(folder.resolve(UUID.randomUUID().toString()).toString(), String.valueOf(verbose)));
        seeds.forEach(seed -> arguments.add(seed.toString()));
        List<String> options = new ArrayList<>(jvmOptions);
        options.add("-Dslf4j.provider=" + NodeLogs.class.getName());
        try {
            Process process = jvm.command(player, options, arguments)
                    .redirectErrorStream(true)
                    .redirectOutput(output.toFile())
                    .start();
            try {
                int status = InterruptibleWaits.join(process.onExit()).exitValue();
                Queue<String> last = EvictingQueue.create(LAST_LINES);
                try (Stream<String> lines = Files.lines(output)) {
                    List<Outcome> outcomes = lines.peek(last::add)
                            .filter(line -> line.startsWith(Outcome.PREFIX))
                            .map(Outcome::parse)
                            .toList();
                    checkState(status == 0, "The simulated JVM failed: %s", last);
                    return outcomes;
                }
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
