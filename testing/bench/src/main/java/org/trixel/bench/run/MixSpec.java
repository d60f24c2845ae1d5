package org.trixel.bench.run;

import com.google.errorprone.annotations.FormatMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.trixel.bench.query.JobSizes;
import org.trixel.bench.setup.DriverPart;
import org.trixel.synthetic.SyntheticArchive;

/**
 * The parameters of the mixed workload. Job sizes and rates are defined for a federation of 180 cores, and are scaled
 * in proportion to {@code cores}.
 *
 * @param largeJobs in flight at all times, over all parts
 * @param smallLoad multiplies the rate of small jobs
 */
public record MixSpec(
        int cores, int largeJobs, int smallLoad, Duration warmUp, Duration duration, DriverPart part, boolean ingests) {
    private static final double FULL_CORES = 180;

    public JobSizes largeSizes() {
        return new JobSizes(1e9 * scale(), 1e11 * scale());
    }

    /** For this part. */
    public double smallJobsASecond() {
        return 20 * smallLoad * scale() / part.count();
    }

    /** Between two hours of new data, over all parts. */
    public Duration ingestInterval() {
        return Duration.ofMillis(Math.round(5000 / scale()));
    }

    /** Says where an archive is too small for the mix, and what is run instead. */
    public List<String> shortfalls(SyntheticArchive archive) {
        List<String> lines = new ArrayList<>();
        double days = archive.spec().days();
        double rainADay = 24 * archive.rain().cellsAnHour();
        if (days * rainADay < largeSizes().max()) {
            lines.add(format(
                    "Large jobs should have %.1e to %.1e cells, which takes --days %.0f. They were cut to the archive's"
                            + " %.1e, so their mean size is %.1e instead of %.1e.",
                    largeSizes().min(),
                    largeSizes().max(),
                    Math.ceil(largeSizes().max() / rainADay),
                    days * rainADay,
                    largeSizes().meanUpTo(days * rainADay),
                    largeSizes().meanUpTo(largeSizes().max())));
        }
        double swathADay = 24 * archive.imager().cellsAnHour();
        if (archive.spec().swathDays() * swathADay < JobSizes.SMALL.max()) {
            lines.add(format(
                    "Swath jobs should have up to %.0e cells, which takes --swath-days %.0f. They were cut to %.1e.",
                    JobSizes.SMALL.max(),
                    Math.ceil(JobSizes.SMALL.max() / swathADay),
                    archive.spec().swathDays() * swathADay));
        }
        if (days * rainADay < JobSizes.SMALL.max()) {
            lines.add(format("Regional maps and series were cut to the archive's %.1e cells.", days * rainADay));
        }
        if (days < 365) {
            lines.add(format("Series span only %.0f days, so they are wide rather than long and thin.", days));
        }
        return lines;
    }

    private double scale() {
        return cores / FULL_CORES;
    }

    @FormatMethod
    private static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
