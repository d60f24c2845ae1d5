package org.trixel.bench.run;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.check.ResultSample;
import org.trixel.bench.query.BenchQuery;
import org.trixel.client.JobReport;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.synthetic.SyntheticArchive;

/**
 * Times the <i>main job</i> (mean rain under a clear sky, for each degree and day) on an otherwise idle federation,
 * from its submission to the last byte of its result.
 */
public final class MainJob {
    private static final int MIN_WINDOWS = 4;
    /** Of a long archive, about so many days share one window that is checked. */
    private static final int DAYS_A_WINDOW = 100;

    private final List<JobAnswer> answers = new ArrayList<>();
    private final BenchQuery query;
    private final int windows;
    private final boolean mayReuse;

    /**
     * @param start and {@code end} of the timed runs, in seconds since 1970
     * @param seconds of each timed run; the rest is about the median one
     */
    public record Report(
            double start,
            double end,
            long cells,
            List<Double> seconds,
            double medianSeconds,
            double cellsPerSecondPerCore,
            double bytesReadPerCell,
            long crossSiteBytes) {}

    public MainJob(SyntheticArchive archive, boolean mayReuse) {
        this.mayReuse = mayReuse;
        query = BenchQuery.main(archive);
        windows = Math.max(MIN_WINDOWS, archive.spec().days() / DAYS_A_WINDOW);
    }

    /** Always through the same node, since a job warms only its own site. */
    public Report run(TrixelClient client, int warmUps, int repeats, int cores) {
        List<Double> seconds = new ArrayList<>();
        for (int run = -warmUps; run < repeats; run++) {
            ResultSample sample = new ResultSample(query, windows, new SplittableRandom(run));
            Stopwatch watch = Stopwatch.createStarted();
            JobReport report =
                    client.run(new JobText(query.text(mayReuse)), OptionalLong.empty(), sample, ProgressListener.NONE);
            if (run >= 0) {
                seconds.add(watch.elapsed().toNanos() / 1e9);
            }
            answers.add(new JobAnswer(query, report, sample));
        }
        double median = Percentiles.of(seconds).p50();
        JobReport middle = answers.get(warmUps + seconds.indexOf(median)).report();
        double end = System.currentTimeMillis() / 1e3;
        return new Report(
                end - seconds.stream().mapToDouble(each -> each).sum(),
                end,
                middle.cellsScanned(),
                seconds,
                median,
                middle.cellsScanned() / median / cores,
                (double) middle.usage().getBytesRead() / middle.cellsScanned(),
                TimedRequest.crossSiteBytes(middle));
    }

    public List<JobAnswer> answers() {
        return answers;
    }
}
