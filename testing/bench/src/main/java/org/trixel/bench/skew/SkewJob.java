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
 * A named job of the skew benchmark: a daily map of one dataset's cells, wherever the nearby cells of a second one are
 * warm.
 */
record SkewJob(String name, BenchQuery query) {
    private static final Box ARCTIC = new Box(66_000_000, 90_000_000, -180_000_000, 180_000_000);

    /**
     * By {@code nearest}, one for each storm, one for the Arctic during the last storm's days, and one for the globe and
     * all days. Then one by {@code radius} in the last storm, and one by {@code window} in the Arctic.
     */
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
        Box lastStorm = archive.regionOfStorm(SkewedArchive.STORMS - 1);
        String radius = "match: radius, km: %d, within: 5m, reduce: mean".formatted(haloKilometres(archive.radar()));
        jobs.add(new SkewJob("radius", warm(archive.storm(), archive.radar(), radius, 235, latest, lastStorm)));
        String window = "match: window, rows: 1, columns: 1, reduce: mean";
        jobs.add(new SkewJob(
                "window",
                warm(
                        archive.forecast(),
                        archive.analysis(),
                        window,
                        260,
                        archive.forecast().times(),
                        ARCTIC)));
        return jobs;
    }

    private static BenchQuery nearest(SyntheticProduct driver, SyntheticProduct partner, TimeRange time, Box region) {
        String match = "match: nearest, km: %d, within: 5m".formatted(haloKilometres(partner));
        return warm(driver, partner, match, 235, time, region);
    }

    private static long haloKilometres(SyntheticProduct product) {
        return product.dataset().halo().millimetres() / 1_000_000;
    }

    private static BenchQuery warm(
            SyntheticProduct driver, SyntheticProduct partner, String match, int kelvin, TimeRange time, Box region) {
        String where = "%s.%s > %d".formatted(partner.name(), partner.variable(), kelvin);
        return new BenchQuery(
                QueryKind.SWATH_NEAREST,
                driver,
                new BenchQuery.Mask(partner, match, where),
                BenchQuery.Grouping.DAILY_MAP,
                time,
                region,
                "average");
    }
}
