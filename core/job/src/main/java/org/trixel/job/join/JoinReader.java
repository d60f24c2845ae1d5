package org.trixel.job.join;

import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.job.expression.CellCoordinate;
import org.trixel.job.group.StampRule;
import org.trixel.job.text.JobField;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.Durations;
import org.trixel.model.work.YieldPoint;

/** Reads one join of a job's text, and checks that it suits the two datasets. */
public final class JoinReader {
    private static final int MAX_KILOMETRES = 1_000_000_000;
    private static final int MAX_CELLS = 1_000_000_000;

    private final JobField field;
    private final Dataset driver;
    private final Dataset partner;
    private final StampRule stamps;

    public JoinReader(JobField field, Dataset driver, Dataset partner, StampRule stamps) {
        this.field = field;
        this.driver = driver;
        this.partner = partner;
        this.stamps = stamps;
    }

    /** @param exchangesHalo whether it, or its job, says {@code halo: exchange} */
    public Join read(String alias, int[] layers, boolean exchangesHalo) {
        YieldPoint.offer();
        Match match = match();
        checkTimesAreComparable();
        if (match instanceof Match.Reducing && IntStream.of(layers).anyMatch(CellCoordinate::isLayer)) {
            throw field.refusal(
                    "this match finds many partners, so '%s' has no one lat, lon or time. Match by nearest, or use the"
                            + " driving cell's lat, lon and time.",
                    alias);
        }
        checkPassesNoGap(match);
        return new Join(alias, partner, match, inModelTime(eligibility(match), exchangesHalo), layers);
    }

    /** Where the halo is too narrow for that, a job is admitted only if it would change nothing: see {@code LeapDayReaches}. */
    private TimeEligibility inModelTime(TimeEligibility eligibility, boolean exchangesHalo) {
        return eligibility instanceof TimeEligibility.Within within
                        && within.millis() > 0
                        && Stream.of(driver.schema(), partner.schema())
                                .allMatch(schema -> schema.isNoleap() && schema.geometry() instanceof Geometry.Grid)
                        && (exchangesHalo
                                || partner.halo().millis()
                                        >= within.passingLeapDays().reachMillis())
                ? within.passingLeapDays()
                : eligibility;
    }

    /** Across a gap, the next row may be a thinned grid's neighbour, or lie at the other end of the Earth. */
    private void checkPassesNoGap(Match match) {
        switch (match) {
            case Match.Window window -> checkPassesNoGap(window.rows(), window.columns());
            case Match.Offset offset -> checkPassesNoGap(offset.rows(), offset.columns());
            case Match.Cell _, Match.Nearest _, Match.Radius _, Match.InTrixel _ -> {}
        }
    }

    private void checkPassesNoGap(int rows, int columns) {
        GridExtents extents = GridExtents.of((RectilinearGrid) partner.schema().geometry());
        boolean ofRows = rows != 0 && extents.hasGapsBetweenRows();
        if (ofRows || (columns != 0 && extents.hasGapsBetweenColumns())) {
            throw field.refusal(
                    "the bounds of '%s' leave gaps between its %s, so those are not all neighbours. Use 'radius' or"
                            + " 'nearest', or a stage for each part; or create the dataset with --ignore and its bounds' names.",
                    partner.name(), ofRows ? "rows" : "columns");
        }
    }

    private Match match() {
        String kind = field.get("match")
                .required("Say how partners are found: cell, nearest, radius, trixel, window or offset.")
                .oneOf("cell", "nearest", "radius", "trixel", "window", "offset");
        return switch (kind) {
            case "cell" -> {
                allow();
                checkPartnerHasCells();
                yield new Match.Cell();
            }
            case "nearest" -> {
                allow("km");
                yield new Match.Nearest(millimetres());
            }
            case "radius" -> {
                allow("km", "reduce");
                yield new Match.Radius(millimetres(), reduce());
            }
            case "trixel" -> {
                allow("level", "reduce");
                JobField level = field.get("level").required("Give the trixels' level, as in 'level: 8'.");
                yield new Match.InTrixel(level.wholeNumber(0, Trixel.MAX_LEVEL), reduce());
            }
            case "window" -> {
                allow("rows", "columns", "reduce");
                checkGridIsShared();
                yield new Match.Window(cells("rows", 0), cells("columns", 0), reduce());
            }
            case "offset" -> {
                allow("rows", "columns");
                checkGridIsShared();
                yield new Match.Offset(cells("rows", -MAX_CELLS), cells("columns", -MAX_CELLS));
            }
            default -> throw new IllegalArgumentException("Not a match: " + kind);
        };
    }

    private void allow(String... keysOfMatch) {
        field.withKeys(
                Stream.concat(Stream.of("dataset", "match", "within", "direction", "halo"), Stream.of(keysOfMatch))
                        .toArray(String[]::new));
    }

    private long millimetres() {
        JobField km = field.get("km").required("Say how far to look, as in 'km: 25'.");
        return Distance.ofKilometres(km.number(0, MAX_KILOMETRES));
    }

    private int cells(String key, int min) {
        return field.get(key)
                .required("Give both 'rows' and 'columns'; either may be 0.")
                .wholeNumber(min, MAX_CELLS);
    }

    private Reduce reduce() {
        String name = field.get("reduce")
                .required("This match may find many partners. Choose count, sum, mean, min or max.")
                .oneOf("count", "sum", "mean", "min", "max");
        return Reduce.valueOf(name.toUpperCase(Locale.ROOT));
    }

    private TimeEligibility eligibility(Match match) {
        JobField within = field.get("within");
        boolean isBackward = field.get("direction")
                .optional()
                .map(direction -> direction.oneOf("backward"))
                .isPresent();
        boolean usesBounds = within.isPresent() && within.text().equals("bounds");
        long millis = within.isPresent() && !usesBounds
                ? within.parsed(Durations::parse).toMillis()
                : 0;
        boolean allowsWithin = switch (match) {
            case Match.Offset _ -> false;
            case Match.Cell _, Match.Nearest _, Match.Radius _, Match.InTrixel _, Match.Window _ -> true;
        };
        if (!allowsWithin && (usesBounds || millis > 0)) {
            throw within.refusal("an offset's partner is always at the same step. Remove 'within'.");
        }
        if (usesBounds) {
            if (isBackward) {
                throw within.refusal("'bounds' cannot have a 'direction'. Remove one of the two.");
            }
            if (partner.schema().timing() != Schema.Timing.BOUNDED) {
                throw within.refusal(
                        "dataset '%s' has no time bounds. Give a length of time instead, as in 'within: 12h'.",
                        partner.name());
            }
            return new TimeEligibility.Bounds(stamps);
        }
        return partner.schema().isTimeless()
                ? new TimeEligibility.Always()
                : new TimeEligibility.Within(millis, isBackward);
    }

    private void checkTimesAreComparable() {
        if (partner.schema().isTimeless()) {
            return;
        }
        if (driver.schema().isTimeless()) {
            throw field.refusal(
                    "the driving dataset '%s' is timeless, but '%s' has times. Drive the job from '%s' instead.",
                    driver.name(), partner.name(), partner.name());
        }
        if (driver.schema().calendar() != partner.schema().calendar()) {
            throw field.refusal(
                    "'%s' has the %s calendar, but '%s' has the %s. Join only datasets of one calendar, or timeless ones.",
                    driver.name(),
                    driver.schema().calendar().cfName(),
                    partner.name(),
                    partner.schema().calendar().cfName());
        }
    }

    private void checkPartnerHasCells() {
        Geometry geometry = partner.schema().geometry();
        boolean isDriversGrid = geometry instanceof Geometry.CurvilinearGrid
                && geometry.equals(driver.schema().geometry());
        if (!(geometry instanceof RectilinearGrid) && !isDriversGrid) {
            throw field.refusal(
                    "'match: cell' needs a rectilinear grid, or one with the driver's very positions, and '%s' is neither. Use 'match: nearest' with 'km'.",
                    partner.name());
        }
    }

    private void checkGridIsShared() {
        if (!(driver.schema().geometry() instanceof RectilinearGrid grid)) {
            throw field.refusal(
                    "windows and offsets need a rectilinear grid in 'from', and '%s' is not one. Use 'radius' or 'nearest'.",
                    driver.name());
        }
        if (!grid.equals(partner.schema().geometry())) {
            throw field.refusal(
                    "windows and offsets look into the driving grid, and '%s' has another. Write 'dataset: %s', or use "
                            + "'radius' or 'nearest'.",
                    partner.name(), driver.name());
        }
    }
}
