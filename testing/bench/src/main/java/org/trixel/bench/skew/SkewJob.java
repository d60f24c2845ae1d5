package org.trixel.bench.skew;

import java.util.ArrayList;
import java.util.List;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.query.QueryKind;
import org.trixel.mesh.Box;
import org.trixel.model.time.TimeRange;
import org.trixel.synthetic.SkewedArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * A named job of the skew benchmark: a daily map of one scanner's pixels, wherever the nearest pixel of a second
 * scanner is warm.
 */
record SkewJob(String name, BenchQuery query) {
    private static final Box ARCTIC = new Box(66_000_000, 90_000_000, -180_000_000, 180_000_000);

    /** One for each storm, one for the Arctic during the last storm's days, and one for the globe and all days. */
    static List<SkewJob> all(SkewedArchive archive) {
        List<SkewJob> jobs = new ArrayList<>();
        for (int storm = 0; storm < SkewedArchive.STORMS; storm++) {
            BenchQuery query =
                    nearest(archive.storm(), archive.radar(), archive.daysOfStorm(storm), archive.regionOfStorm(storm));
            jobs.add(new SkewJob("storm " + (storm + 1), query));
        }
        TimeRange latest = archive.daysOfStorm(SkewedArchive.STORMS - 1);
        jobs.add(new SkewJob("arctic", nearest(archive.ice(), archive.sounder(), latest, ARCTIC)));
        jobs.add(new SkewJob("global", nearest(archive.imager(), archive.sounder(), archive.times(), Box.WORLD)));
        return jobs;
    }

    private static BenchQuery nearest(SyntheticProduct driver, SyntheticProduct partner, TimeRange time, Box region) {
        String match = "match: nearest, km: %d, within: 5m"
                .formatted(partner.dataset().halo().millimetres() / 1_000_000);
        BenchQuery.Mask warm = new BenchQuery.Mask(partner, match, partner.name() + ".brightness > 235");
        return new BenchQuery(
                QueryKind.SWATH_NEAREST, driver, warm, BenchQuery.Grouping.DAILY_MAP, time, region, "average");
    }
}
