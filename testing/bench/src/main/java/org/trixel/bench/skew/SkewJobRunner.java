package org.trixel.bench.skew;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.check.ResultSample;
import org.trixel.client.JobReport;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;
import org.trixel.protocol.v1.Traffic;

/**
 * Runs the skew benchmark's jobs, and compares every answer, whole and bit for bit, with the first that the same job
 * gave. That shows that splitting changes no answer. Thread-safe.
 */
final class SkewJobRunner {
    private static final int WINDOWS = 4;

    private final Map<String, Whole> first = new ConcurrentHashMap<>();
    private final Map<String, JobAnswer> latest = new ConcurrentHashMap<>();
    private final List<String> differing = new CopyOnWriteArrayList<>();
    private final AtomicInteger runs = new AtomicInteger();
    private final LongAdder cellBytesWithinSites = new LongAdder();
    private final LongAdder cellBytesAcrossSites = new LongAdder();

    void run(SkewJob job, TrixelClient client) {
        ResultSample sample = new ResultSample(job.query(), WINDOWS, new SplittableRandom(1));
        Whole whole = new Whole();
        JobReport report = client.run(
                new JobText(job.query().text()), OptionalLong.empty(), sample.beside(whole), ProgressListener.NONE);
        JobAnswer before = latest.put(job.name(), new JobAnswer(job.query(), report, sample));
        if (!Arrays.deepEquals(whole.values, first.computeIfAbsent(job.name(), _ -> whole).values)
                || (before != null && !countsAgree(before.report(), report))) {
            differing.add("Job %s (%s) differs from an earlier answer".formatted(report.nameInLogs(), job.name()));
        }
        runs.incrementAndGet();
        cellBytesWithinSites.add(cellBytes(report.usage().getWithinSite()));
        cellBytesAcrossSites.add(cellBytes(report.usage().getCrossSite()));
    }

    int runs() {
        return runs.get();
    }

    long cellsOf(SkewJob job) {
        return requireNonNull(latest.get(job.name())).report().cellsScanned();
    }

    List<JobAnswer> latestAnswers() {
        return List.copyOf(latest.values());
    }

    SkewReport.Answers answers() {
        return new SkewReport.Answers(
                runs(), List.copyOf(differing), cellBytesWithinSites.sum(), cellBytesAcrossSites.sum());
    }

    private static boolean countsAgree(JobReport one, JobReport other) {
        return one.cellsScanned() == other.cellsScanned() && one.unmatched().equals(other.unmatched());
    }

    private static long cellBytes(Traffic traffic) {
        return traffic.getRaw() + traffic.getHalo();
    }

    private static final class Whole implements ResultSink {
        double[][] values = {};

        @Override
        public void begin(ResultLayout layout) {
            values = new double[layout.entries().size()][0];
        }

        @Override
        public void accept(ResultBlock block) {
            int firstGroup = (int) ((ResultBlock.Dense) block).firstGroup();
            for (int entry = 0; entry < values.length; entry++) {
                double[] more = block.values()[entry];
                values[entry] = Doubles.ensureCapacity(values[entry], firstGroup + more.length, 0);
                System.arraycopy(more, 0, values[entry], firstGroup, more.length);
            }
        }

        @Override
        public void finish() {}
    }
}
