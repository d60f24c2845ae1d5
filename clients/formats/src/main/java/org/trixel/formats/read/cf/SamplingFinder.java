package org.trixel.formats.read.cf;

import static org.trixel.model.time.Calendar.DAY_MILLIS;
import static org.trixel.model.time.Calendar.HOUR_MILLIS;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Finds a grid variable's {@link TimeSampling}: whether its values are instants or a statistic such as a mean, and over
 * what period. It reports only what the file states beyond doubt. The schema keeps this, so that daily and monthly
 * means are not mixed in one dataset.
 */
final class SamplingFinder {
    private static final String POINT = "point";

    /** Longer steps may be months. */
    private static final long MAX_SHARED_MILLIS = 27 * DAY_MILLIS;

    private static final Set<String> STATISTICS =
            Set.of("mean", "sum", "maximum", "minimum", "median", "mode", "range", "variance", "standard_deviation");

    /** CF's other statistics. They name a method only where none of the usual ones does. */
    private static final Set<String> RARE_STATISTICS = Set.of(
            "mid_range",
            "root_mean_square",
            "sum_of_squares",
            "mean_of_upper_decile",
            "mean_absolute_value",
            "maximum_absolute_value",
            "minimum_absolute_value");

    /** Another length of one step proves nothing: eight days may be a product's period, or all that was observed of a month. */
    private enum UsualPeriod {
        HALF_HOUR(HOUR_MILLIS / 2, "30min"),
        HOUR(HOUR_MILLIS, "1hr|hour|hourly"),
        THREE_HOURS(3 * HOUR_MILLIS, "3hr"),
        SIX_HOURS(6 * HOUR_MILLIS, "6hr"),
        DAY(DAY_MILLIS, "day|daily"),
        MONTH(30 * DAY_MILLIS, "mon|month|monthly"),
        YEAR(365 * DAY_MILLIS, "yr|year|yearly|annual");

        private final long millis;
        private final String spellings;

        UsualPeriod(long millis, String spellings) {
            this.millis = millis;
            this.spellings = spellings;
        }
    }

    private final CoordinateFrame frame;
    private final boolean hasBounds;
    private final Optional<UsualPeriod> ofBounds;
    private final Optional<UsualPeriod> stated;

    /** Empty, or the whole days that each of several steps lasts, which cannot all be parts of longer periods. */
    private final String sharedDays;

    /** @param fileUnits a grid's */
    SamplingFinder(ArrayAttributes global, CoordinateFrame frame, FileIngestUnits fileUnits, Calendar calendar) {
        this.frame = frame;
        // A model's first step often has empty bounds.
        List<TimeRange> bounds = fileUnits.units().stream()
                .map(unit -> ((IngestUnit.Step) unit).bounds())
                .filter(step -> step.length() > 0)
                .toList();
        hasBounds = fileUnits.timing() == Schema.Timing.BOUNDED;
        ofBounds = Stream.of(UsualPeriod.values())
                .filter(period -> !bounds.isEmpty() && allLast(period, bounds, calendar))
                .findFirst();
        long first = bounds.isEmpty() ? 0 : bounds.getFirst().length();
        boolean isShared = bounds.size() > 1 && bounds.stream().allMatch(step -> step.length() == first);
        sharedDays = isShared && first % DAY_MILLIS == 0 && first <= MAX_SHARED_MILLIS ? first / DAY_MILLIS + "d" : "";
        stated = Stream.of("frequency", "temporal_range")
                .map(name -> global.text(name).toLowerCase(Locale.ROOT))
                .flatMap(text -> Stream.of(UsualPeriod.values()).filter(period -> text.matches(period.spellings)))
                .findFirst();
    }

    TimeSampling of(FileArray variable) {
        TimeSampling sampling = ofMethods(variable);
        return TimeSampling.overlapIn(variable.attributes().text("cell_methods"))
                .map(sampling::overlapping)
                .orElse(sampling);
    }

    private TimeSampling ofMethods(FileArray variable) {
        List<String> methods = CellMethods.allInTime(variable, frame).distinct().toList();
        List<String> statistics = methods.stream().filter(STATISTICS::contains).toList();
        if (statistics.isEmpty() && methods.contains(POINT)) {
            // Instants at any spacing are one series.
            return new TimeSampling(POINT, "");
        }
        if (statistics.isEmpty() && hasBounds && frame.time().isPresent()) {
            return ofUnusual(variable, methods);
        }
        // Bounds alone may only say when a value holds; a period in the attributes is that of a composite.
        boolean isOverBounds = !statistics.isEmpty() || frame.time().isEmpty();
        // A sum's bounds are held to the dataset's accumulation instead. They beat a frequency that a tool left stale.
        boolean hasPeriodOfBounds = isOverBounds && !Accumulations.isSum(variable, frame);
        String period = describe(ofBounds.filter(_ -> hasPeriodOfBounds).or(() -> stated));
        return new TimeSampling(
                String.join(" then ", statistics), period.isEmpty() && hasPeriodOfBounds ? sharedDays : period);
    }

    private TimeSampling ofUnusual(FileArray variable, List<String> methods) {
        boolean isSum = Accumulations.isSum(variable, frame);
        String method = methods.stream()
                .filter(RARE_STATISTICS::contains)
                .findFirst()
                .or(() -> InformalMethods.of(variable.attributes()))
                .orElse("");
        boolean isOverBounds = !isSum && !method.isEmpty() && !method.equals(POINT);
        return new TimeSampling(method, describe(stated.or(() -> ofBounds.filter(_ -> isOverBounds))));
    }

    private static String describe(Optional<UsualPeriod> period) {
        return period.map(usual -> Accumulation.describe(usual.millis)).orElse("");
    }

    private static boolean allLast(UsualPeriod period, List<TimeRange> bounds, Calendar calendar) {
        var length = new Accumulation(period.millis);
        return bounds.stream().allMatch(step -> length.admits(step, calendar));
    }
}
