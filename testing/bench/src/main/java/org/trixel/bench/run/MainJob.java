package org.trixel.bench.run;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.trixel.bench.check.Answer;
import org.trixel.bench.check.Sample;
import org.trixel.bench.query.Query;
import org.trixel.bench.synthetic.Archive;
import org.trixel.client.JobReport;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;

/** Times the main job alone, from its submission to the last byte of its result. */
public final class MainJob {
    private static final int WARM_UPS = 3;
    private static final int WINDOWS = 4;

    private final List<Answer> answers = new ArrayList<>();
    private final Query query;

    /** @param seconds of each timed run; the rest is about the median one */
    public record Report(
            long cells,
            List<Double> seconds,
            double medianSeconds,
            double cellsPerSecondPerCore,
            long crossSiteBytes) {}

    public MainJob(Archive archive) {
        query = Query.main(archive);
    }

    /** Always through the same node, since a job warms only its own site. */
    public Report run(TrixelClient client, int repeats, int cores) {
        List<Double> seconds = new ArrayList<>();
        for (int run = -WARM_UPS; run < repeats; run++) {
            Sample sample = new Sample(query, WINDOWS, new SplittableRandom(run));
            Stopwatch watch = Stopwatch.createStarted();
            JobReport report =
                    client.run(new JobText(query.text()), OptionalLong.empty(), sample, ProgressListener.NONE);
            if (run >= 0) {
                seconds.add(watch.elapsed().toNanos() / 1e9);
            }
            answers.add(new Answer(query, report, sample));
        }
        double median = Percentiles.of(seconds).p50();
        JobReport middle = answers.get(WARM_UPS + seconds.indexOf(median)).report();
        return new Report(
                middle.cellsScanned(),
                seconds,
                median,
                middle.cellsScanned() / median / cores,
                Attempt.crossSiteBytes(middle));
    }

    public List<Answer> answers() {
        return answers;
    }
}
