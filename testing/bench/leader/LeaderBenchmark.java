import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.stream.Stream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.client.*;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.model.cells.*;
import org.trixel.model.dataset.*;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.*;
import org.trixel.model.time.Calendar;

/**
 * What tiny jobs cost the catalog's leader, and how long they wait when its site dies. Jobs arrive at random through all
 * of 18 nodes, and every answer is checked. With 24 cores or more, each node is pinned to one, and shares it with busy
 * loops while the site dies. The one argument after the cluster's folder is the seconds of warm-up.
 */
public class LeaderBenchmark {
    private static final int ROWS = 18;
    private static final int COLUMNS = 36;
    private static final int BUSY_LOOPS_A_CORE = 6;
    private static final Schema SCHEMA = new Schema(
            new RectilinearGrid(axis(ROWS, -85), axis(COLUMNS, -175)),
            Schema.Timing.INSTANTS,
            Calendar.STANDARD,
            List.of(new Variable("v", "", List.of())));

    private final Random random = new Random();
    private final AtomicInteger failures = new AtomicInteger();
    private LocalCluster cluster;
    private List<LocalNode> nodes;
    private List<TrixelClient> clients;

    void main(String[] arguments) throws Exception {
        cluster = LocalCluster.open(Path.of(arguments[0]));
        use(cluster.nodes());
        boolean isPinned = Runtime.getRuntime().availableProcessors() >= 24;
        for (int core = 0; isPinned && core < nodes.size(); core++) {
            start("taskset -apc %d %d".formatted(core, nodes.get(core).pid())).waitFor();
        }
        clients.getFirst().createDataset(new Dataset("base", SCHEMA, Halo.DEFAULT, Map.of()));
        clients.getFirst().ingest("base", List.of(_ -> new Step()), ProgressListener.NONE);
        play(40, 5);
        play(100, arguments.length > 1 ? Integer.parseInt(arguments[1]) : 30);
        measure(100, 10);
        measure(20, 10);
        measure(0, 6);

        List<Process> loops = new ArrayList<>();
        try {
            for (int loop = 0; isPinned && loop < BUSY_LOOPS_A_CORE * nodes.size(); loop++) {
                loops.add(start("taskset -c %d yes".formatted(loop % nodes.size())));
            }
            System.out.println("20 jobs a second on busy cores: " + describe(play(20, 7)));
            String lost = leader().site();
            cluster.nodesAt(lost).forEach(node -> process(node).destroyForcibly());
            use(nodes.stream().filter(node -> !node.site().equals(lost)).toList());
            System.out.println("After the leader's site is killed: " + describe(play(20, 10)));
        } finally {
            loops.forEach(Process::destroyForcibly);
        }
        System.out.println(failures + " jobs failed or were wrong.");
        System.exit(failures.get() == 0 ? 0 : 1);
    }

    private void use(List<LocalNode> running) {
        nodes = running;
        clients = running.stream()
                .map(node -> cluster.client(List.of(node), Duration.ofSeconds(60)))
                .toList();
    }

    private void measure(int rate, int seconds) throws IOException {
        LocalNode leader = leader();
        Map<Path, Long> threadsBefore = nanosByThread(leader);
        Map<LocalNode, Long> before = nodes.stream().collect(Collectors.toMap(node -> node, this::cpuMillis));
        long start = System.nanoTime();
        List<Double> waits = play(rate, seconds);
        double elapsed = (System.nanoTime() - start) / 1e9;
        Map<String, Double> byRole = nodes.stream()
                .collect(Collectors.groupingBy(
                        node -> node.equals(leader) ? "leader" : node.name().endsWith("-6") ? "learner" : "voter",
                        Collectors.averagingDouble(node -> (cpuMillis(node) - before.get(node)) / elapsed)));
        System.out.printf(
                "%d jobs a second, led by %s: ms a second: leader %.0f, voter %.0f, learner %.0f",
                rate, leader.name(), byRole.get("leader"), byRole.get("voter"), byRole.get("learner"));
        if (!waits.isEmpty()) {
            System.out.printf("; leader %.2f ms a job; %s", byRole.get("leader") * elapsed / waits.size(), describe(waits));
        }
        Map<String, Long> byName = new HashMap<>();
        for (Map.Entry<Path, Long> thread : nanosByThread(leader).entrySet()) {
            long nanos = thread.getValue() - threadsBefore.getOrDefault(thread.getKey(), 0L);
            byName.merge(read(thread.getKey(), "comm").replaceAll("-\\d.*|\\s+$", ""), nanos, Long::sum);
        }
        System.out.println(byName.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(8)
                .map(name -> "%s %.0f".formatted(name.getKey(), name.getValue() / 1e6 / elapsed))
                .collect(Collectors.joining(", ", "\n  the leader's threads: ", "")));
    }

    private static Map<Path, Long> nanosByThread(LocalNode node) throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/%d/task".formatted(node.pid())))) {
            return threads.collect(Collectors.toMap(
                    thread -> thread, thread -> Long.parseLong(read(thread, "schedstat").split(" ")[0])));
        }
    }

    /** A thread that has just ended reads as 0. */
    private static String read(Path thread, String file) {
        try {
            return Files.readString(thread.resolve(file));
        } catch (IOException _) {
            return "0";
        }
    }

    /** Returns the seconds that each job took, in order. */
    private List<Double> play(int rate, int seconds) {
        Queue<Double> waits = new ConcurrentLinkedQueue<>();
        long start = System.nanoTime();
        try (ExecutorService jobs = Executors.newVirtualThreadPerTaskExecutor()) {
            for (double time = 0; time < seconds; ) {
                time = Math.min(seconds, time + random.nextExponential() / rate);
                long due = start + (long) (time * 1e9);
                LockSupport.parkNanos(due - System.nanoTime());
                if (time < seconds) {
                    jobs.execute(() -> {
                        runJob();
                        waits.add((System.nanoTime() - due) / 1e9);
                    });
                }
            }
        }
        return waits.stream().sorted().toList();
    }

    private void runJob() {
        int row = random.nextInt(ROWS);
        int column = random.nextInt(COLUMNS);
        String job = "{from: base, time: [2020-01-01, 2020-01-02], compute: {s: sum(base.v)},"
                + " region: {south: %d, north: %d, west: %d, east: %d}}"
                        .formatted(10 * row - 90, 10 * row - 80, 10 * column - 180, 10 * column - 170);
        Sum sum = new Sum();
        try {
            clients.get(random.nextInt(clients.size()))
                    .forUser("user" + random.nextInt(500))
                    .run(new JobText(job), OptionalLong.empty(), sum, ProgressListener.NONE);
        } catch (TrixelException e) {
            System.err.println(e.getMessage());
        }
        if (sum.value != row * COLUMNS + column) {
            failures.incrementAndGet();
        }
    }

    private LocalNode leader() {
        return clients.getFirst().status().getNodesList().stream()
                .filter(node -> node.getLeader())
                .flatMap(leader -> nodes.stream().filter(node -> node.name().equals(leader.getName())))
                .findFirst()
                .orElseThrow();
    }

    private long cpuMillis(LocalNode node) {
        return process(node).info().totalCpuDuration().orElseThrow().toMillis();
    }

    private static ProcessHandle process(LocalNode node) {
        return ProcessHandle.of(node.pid()).orElseThrow();
    }

    private static Process start(String command) throws IOException {
        return new ProcessBuilder(command.split(" "))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private static String describe(List<Double> waits) {
        return "p50 %.3f s, p99 %.3f s".formatted(waits.get(waits.size() / 2), waits.get(waits.size() * 99 / 100));
    }

    private static int[] axis(int length, int firstDegree) {
        return IntStream.range(0, length)
                .map(step -> (firstDegree + 10 * step) * 1_000_000)
                .toArray();
    }

    /** One step, in which each cell has its own number. */
    private static final class Step implements CellSource {
        @Override
        public String name() {
            return "step";
        }

        @Override
        public Schema schema() {
            return SCHEMA;
        }

        @Override
        public List<IngestUnit> units() {
            return List.of(IngestUnit.Step.at(1_577_854_800_000L));
        }

        @Override
        public int rows() {
            return ROWS;
        }

        @Override
        public int columns() {
            return COLUMNS;
        }

        @Override
        public LayerValues read(int unit, int layer, int firstRow, int rows) {
            float[] values = new float[rows * COLUMNS];
            for (int cell = 0; cell < values.length; cell++) {
                values[cell] = firstRow * COLUMNS + cell;
            }
            return new LayerValues.Floats(values, Packing.NONE);
        }

        @Override
        public CellPositions positions(int firstRow, int rows) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }

    private static final class Sum implements ResultSink {
        double value = Double.NaN;

        @Override
        public void begin(ResultLayout layout) {}

        @Override
        public void accept(ResultBlock block) {
            value = block.values()[0][0];
        }

        @Override
        public void finish() {}
    }
}
