package org.trixel.bench.run;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.check.ResultSample;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryGenerator;
import org.trixel.client.JobReport;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.synthetic.SyntheticArchive;

/** Times the hourly series of single cells over the whole archive. Each is at a new place, so it finds little cached. */
public final class PointSeries {
    private static final int WINDOWS = 4;

    private final List<JobAnswer> answers = new ArrayList<>();
    private final QueryGenerator queries;
    private final boolean mayReuse;

    /** @param seconds of each job, in the order that they ran; the steps and bytes are of the last */
    public record Report(long steps, List<Double> seconds, double medianSeconds, long bytesRead) {}

    public PointSeries(SyntheticArchive archive, boolean mayReuse) {
        this.mayReuse = mayReuse;
        queries = new QueryGenerator(archive);
    }

    public Report run(TrixelClient client, int points) {
        SplittableRandom random = new SplittableRandom();
        List<Double> seconds = new ArrayList<>();
        for (int point = 0; point < points; point++) {
            BenchQuery query = queries.point(random);
            ResultSample sample = new ResultSample(query, WINDOWS, random);
            Stopwatch watch = Stopwatch.createStarted();
            JobReport report =
                    client.run(new JobText(query.text(mayReuse)), OptionalLong.empty(), sample, ProgressListener.NONE);
            seconds.add(watch.elapsed().toNanos() / 1e9);
            answers.add(new JobAnswer(query, report, sample));
        }
        return new Report(
                answers.getLast().report().cellsScanned(),
                seconds,
                Percentiles.of(seconds).p50(),
                answers.getLast().report().usage().getBytesRead());
    }

    public List<JobAnswer> answers() {
        return answers;
    }
}
