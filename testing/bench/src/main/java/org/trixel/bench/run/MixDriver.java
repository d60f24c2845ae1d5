package org.trixel.bench.run;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.check.ResultSample;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryGenerator;
import org.trixel.bench.query.QueryKind;
import org.trixel.bench.query.Zipf;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.CpuClock;
import org.trixel.client.JobReport;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.synthetic.SyntheticArchive;

/**
 * The load generator of the mixed workload, or <i>mix</i>: a closed loop of large jobs, an open loop of small jobs that
 * arrive as a Poisson process, and a steady ingest. Its threads only wait, except those that generate the ingest's
 * cells. An instance can be run only once.
 */
public final class MixDriver {
    private static final int USERS = 500;
    private static final int LARGE_WINDOWS = 3;
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    private final SyntheticArchive archive;
    private final MixSpec spec;
    private final ClientPool clients;
    private final List<QueryGenerator> generators;
    private final Zipf popularity;
    private final boolean mayReuse;
    private final Queue<TimedRequest> requests = new ConcurrentLinkedQueue<>();
    /** Counts unfinished jobs too, as far as the federation says that they have come. */
    private final LongAdder largeCells = new LongAdder();

    private Set<QueryKind> leftOut = Set.of();
    private volatile boolean isOver;

    public MixDriver(SyntheticArchive archive, MixSpec spec, ClientPool clients) {
        this(List.of(archive), spec, clients, false);
    }

    /** @param archives jobs choose among them by Zipf's law, and the first gets the ingests */
    public MixDriver(List<SyntheticArchive> archives, MixSpec spec, ClientPool clients, boolean mayReuse) {
        this.archive = archives.getFirst();
        this.spec = spec;
        this.clients = clients;
        this.mayReuse = mayReuse;
        generators = archives.stream().map(QueryGenerator::new).toList();
        popularity = new Zipf(archives.size());
    }

    private QueryGenerator generator(SplittableRandom random) {
        return generators.get(generators.size() == 1 ? 0 : popularity.next(random));
    }

    /** Draws the same jobs, but does not send those of these kinds. At least one kind of large job must remain. */
    public MixDriver without(Set<QueryKind> kinds) {
        leftOut = kinds;
        return this;
    }

    public MixReport run() {
        return run(0, () -> {});
    }

    /**
     * Large jobs go on until the last small job and ingest have ended, and are then cancelled.
     *
     * @param round each has jobs of its own
     * @param atStart runs as the timed part begins
     */
    public MixReport run(int round, Runnable atStart) {
        archive.products().forEach(product -> product.files(product.times()));
        SplittableRandom random = new SplittableRandom(((long) round << 48)
                + ((long) archive.spec().seed() << 16)
                + spec.part().number());
        Instant start = Instant.now().plus(spec.warmUp());
        Instant end = start.plus(spec.duration());
        MixReport.Timed timed;
        try (TaskGroup large = new TaskGroup(spec.largeJobs() + 1);
                TaskGroup others = new TaskGroup(2)) {
            try {
                IntStream.range(0, spec.largeJobs()).filter(spec.part()::has).forEach(user -> {
                    SplittableRandom own = random.split();
                    large.start(() -> keepOneLargeJobRunning(user, own));
                });
                others.start(() -> sendSmallJobs(end, random));
                if (spec.ingests()) {
                    others.start(() -> ingest(start, end));
                }
                timed = watch(start, end, atStart);
                others.awaitAll();
            } finally {
                isOver = true;
            }
        }
        return MixReport.of(requests(), timed, spec, archive);
    }

    /** Those of the warm-up too. */
    public List<TimedRequest> requests() {
        return List.copyOf(requests);
    }

    private MixReport.Timed watch(Instant start, Instant end, Runnable atStart) {
        sleepUntil(start);
        atStart.run();
        long before = largeCells.sum();
        CpuClock cpu = new CpuClock();
        sleepUntil(end);
        return new MixReport.Timed(start, end, largeCells.sum() - before, cpu.seconds());
    }

    private void keepOneLargeJobRunning(int user, SplittableRandom random) {
        while (!isOver) {
            BenchQuery query = generator(random).large(spec.largeSizes(), random);
            if (leftOut.contains(query.kind())) {
                continue;
            }
            long cells = query.drivingCells();
            AtomicLong counted = new AtomicLong();
            ProgressListener progress = fraction -> {
                long reached = Math.round(fraction * cells);
                largeCells.add(reached - counted.getAndSet(reached));
            };
            if (run(query, new ResultSample(query, LARGE_WINDOWS, random), user, Instant.now(), progress)) {
                progress.reached(1);
            } else {
                progress.reached(0);
                InterruptibleWaits.sleep(PAUSE_AFTER_FAILURE);
            }
        }
    }

    private void sendSmallJobs(Instant end, SplittableRandom random) {
        try (TaskGroup jobs = new TaskGroup(Integer.MAX_VALUE)) {
            for (Instant next = afterGap(Instant.now(), random); next.isBefore(end); next = afterGap(next, random)) {
                Instant due = next;
                BenchQuery query = generator(random).small(random);
                ResultSample sample = new ResultSample(query, 1, random);
                int user = random.nextInt(USERS);
                sleepUntil(due);
                if (!leftOut.contains(query.kind())) {
                    jobs.start(() -> run(query, sample, user, due, ProgressListener.NONE));
                }
            }
            jobs.awaitAll();
        }
    }

    private Instant afterGap(Instant last, SplittableRandom random) {
        return last.plusNanos(Math.round(1e9 * random.nextExponential() / spec.smallJobsASecond()));
    }

    /** Returns whether the job gave an answer. */
    private boolean run(BenchQuery query, ResultSample sample, int user, Instant due, ProgressListener progress) {
        String kind = query.kind().toString();
        try {
            JobReport report =
                    clients.of(user).run(new JobText(query.text(mayReuse)), OptionalLong.empty(), sample, progress);
            Optional<JobAnswer> answer = Optional.of(new JobAnswer(query, report, sample));
            requests.add(new TimedRequest(kind, due, Instant.now(), report.cellsScanned(), answer, ""));
            return true;
        } catch (TrixelException e) {
            recordFailure(kind, due, e);
            return false;
        }
    }

    /**
     * Adds the hours after the archive's end, to every dataset. A late hour delays the next, and its wait shows that.
     */
    private void ingest(Instant start, Instant end) {
        Instant due = start;
        for (int hour = 0; due.isBefore(end); hour++, due = due.plus(spec.ingestInterval())) {
            if (spec.part().has(hour)) {
                sleepUntil(due);
                ingestHour(hour, due);
            }
        }
    }

    private void ingestHour(int hour, Instant due) {
        long first = archive.times().end() + hour * Calendar.HOUR_MILLIS;
        TimeRange times = new TimeRange(first, first + Calendar.HOUR_MILLIS);
        LongAdder cells = new LongAdder();
        try {
            TaskGroup.forEach(
                    archive.products(),
                    product -> cells.add(ArchiveLoader.ingest(product, product.files(times), clients.of(hour))
                            .cells()));
            requests.add(new TimedRequest(TimedRequest.INGEST, due, Instant.now(), cells.sum(), Optional.empty(), ""));
        } catch (TrixelException e) {
            recordFailure(TimedRequest.INGEST, due, e);
        }
    }

    private void recordFailure(String kind, Instant due, TrixelException e) {
        if (!isOver) {
            requests.add(
                    new TimedRequest(kind, due, Instant.now(), 0, Optional.empty(), e.code() + ": " + e.getMessage()));
        }
    }

    private static void sleepUntil(Instant time) {
        InterruptibleWaits.sleep(Duration.between(Instant.now(), time));
    }
}
