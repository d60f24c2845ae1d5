package org.trixel.piece.cut;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Accumulation;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.LabelUnits;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.dataset.Variable.ScalarCoordinate;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Refuses to ingest a file whose geometry, timing, calendar or variables differ from its dataset's, with an error that
 * names the difference.
 */
public record SchemaCheck(Dataset dataset, CellSource source) {
    private static final String LEVELS_HINT =
            ". A dataset that is created with --ignore-levels passes over what only looks like a level";

    public void run() {
        Schema wanted = dataset.schema();
        Schema found = source.schema();
        if (wanted.geometry() instanceof Geometry.CurvilinearGrid own
                && found.geometry() instanceof Geometry.CurvilinearGrid other
                && !own.equals(other)) {
            throw new TrixelException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "%s has %s, but dataset '%s' has %s. Convert the file, or create a dataset for it with --like. If"
                            + " these are granules of a swath, create the dataset again with --swath, or after giving each"
                            + " a time variable along its rows.",
                    source.name(),
                    describe(other),
                    dataset.name(),
                    describeOther(own, other));
        }
        if (!wanted.geometry().equals(found.geometry())) {
            throw mismatch("has", describe(found.geometry()), describeOther(wanted.geometry(), found.geometry()));
        }
        if (wanted.timing() != found.timing()) {
            throw mismatch("has", describe(found.timing()), describe(wanted.timing()));
        }
        if (wanted.isNoleap() && found.isOfEarlierReader()) {
            throw new TrixelException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "Dataset '%s' has the noleap calendar, which this client cannot tell from the standard one. Upgrade"
                            + " the client.",
                    dataset.name());
        }
        if (wanted.calendar() != found.calendar() || (!wanted.isOfEarlierReader() && hasOtherLeapDays())) {
            throw mismatch("has", "the calendar " + found.calendarName(), wanted.calendarName());
        }
        if (!wanted.isOfEarlierReader() && hasOtherBounds()) {
            throw mismatch("has", "bounds in space that give its cells other extents", "those of its first file");
        }
        if (!names(wanted).equals(names(found))) {
            throw mismatch("has", "the variables " + names(found), names(wanted).toString());
        }
        for (int index = 0; index < wanted.variables().size(); index++) {
            compare(wanted.variables().get(index), found.variables().get(index));
        }
        wanted.accumulation().ifPresent(this::checkLengths);
    }

    /** For a dataset of an earlier release, which keeps its reading: what it passes over in this source. */
    public Optional<String> warning() {
        if (!dataset.schema().isOfEarlierReader() || !(hasOtherLeapDays() || hasOtherBounds())) {
            return Optional.empty();
        }
        return Optional.of(
                "Dataset '%s' is from an earlier release, so %s. To mend that, create it again and ingest its files."
                        .formatted(
                                dataset.name(),
                                hasOtherLeapDays()
                                        ? "jobs count 29 February, which its files' noleap calendar lacks"
                                        : "its cells end midway between their centres, and not at its files' bounds"));
    }

    private boolean hasOtherLeapDays() {
        return dataset.schema().isNoleap() != source.schema().isNoleap();
    }

    private boolean hasOtherBounds() {
        return dataset.schema().geometry() instanceof RectilinearGrid own
                && source.schema().geometry() instanceof RectilinearGrid other
                && own.equals(other)
                && own.isContradictedBy(other);
    }

    /** By the steps' own bounds, whatever length the source claims. */
    private void checkLengths(Accumulation wanted) {
        for (IngestUnit unit : source.units()) {
            if (unit instanceof IngestUnit.Step step
                    && !wanted.admits(step.bounds(), dataset.schema().calendar())) {
                throw mismatch(
                        "has",
                        "an accumulation over "
                                + Accumulation.describe(step.bounds().length()),
                        "accumulations over " + wanted);
            }
        }
    }

    private void compare(Variable wanted, Variable found) {
        String verb = "gives '" + wanted.name() + "'";
        if (!wanted.units().equals(found.units())) {
            throw mismatch(verb, "the units '" + found.units() + "'", "'" + wanted.units() + "'");
        }
        if (!allMatch(wanted.dimensions(), found.dimensions(), this::isSameDimension)) {
            throw mismatch(verb, describe(found.dimensions()), describe(wanted.dimensions()));
        }
        if (!wanted.certainScalars().equals(found.certainScalars())) {
            throw mismatch(verb, describeScalars(found), describeScalars(wanted) + LEVELS_HINT);
        }
        compareUnexplained(wanted, found);
        if (wanted.sampling().contradicts(found.sampling())) {
            throw mismatch(
                    verb,
                    "steps of another kind (" + found.sampling().describe() + ")",
                    "its own (" + wanted.sampling().describe() + ")");
        }
        if (found.sampling().period().isEmpty()) {
            wanted.sampling().periodMillis().ifPresent(period -> checkNoLonger(period, wanted));
        }
    }

    /** A shorter step may be all that was observed of its period, but a longer one is of another product, or a mean since a forecast's start. */
    private void checkNoLonger(long period, Variable wanted) {
        for (IngestUnit unit : source.units()) {
            if (unit instanceof IngestUnit.Step step
                    && step.isMuchLongerThan(period)
                    && !step.isStampedAtEnd()
                    && !new Accumulation(period)
                            .admits(step.bounds(), dataset.schema().calendar())) {
                throw mismatch(
                        "gives '" + wanted.name() + "'",
                        "a step over " + Accumulation.describe(step.bounds().length()),
                        "steps over " + wanted.sampling().period());
            }
        }
    }

    private void compareUnexplained(Variable wanted, Variable found) {
        ListMultimap<String, ScalarCoordinate> given = Multimaps.index(found.scalars(), ScalarCoordinate::name);
        for (ScalarCoordinate own : wanted.unexplainedScalars()) {
            List<ScalarCoordinate> others = given.get(own.name());
            if (!others.isEmpty() && !others.contains(own)) {
                throw new TrixelException(
                        ErrorCode.SCHEMA_MISMATCH,
                        "%s has the %s, but the file that dataset '%s' was created from has %s there. %s.",
                        source.name(),
                        others.getFirst(),
                        dataset.name(),
                        own.value(),
                        remedyFor(own.doubt().orElseThrow()));
            }
        }
    }

    private static String remedyFor(ScalarCoordinate.Doubt doubt) {
        return switch (doubt) {
            case NUMBER ->
                "If that is a level or a member, create a dataset for each with --like. If it is a lead time"
                        + " or a packing, state it as CF does. If it is none of those, give --ignore-levels";
            case DATE ->
                "If that is when the cells were observed, set time_coverage_start and time_coverage_end in each"
                        + " file, and create the dataset again. If this file holds at every time, and is to replace what the"
                        + " dataset has, give --timeless";
            case GROUP ->
                "If the variable there is the same quantity, as when each file's group is named for its time or"
                        + " orbit, give --ignore-levels";
        };
    }

    private boolean isSameDimension(Variable.Dimension wanted, Variable.Dimension found) {
        return wanted.name().equals(found.name())
                && allMatch(wanted.values(), found.values(), SchemaCheck::isSameValue)
                && !wanted.hasOtherCalendarThan(found)
                && isSameMeaning(wanted, found);
    }

    private boolean isSameMeaning(Variable.Dimension wanted, Variable.Dimension found) {
        if (!wanted.texts().isEmpty() && !found.texts().isEmpty()) {
            return wanted.texts().equals(found.texts());
        }
        if (!wanted.meaning().isEmpty() && !found.meaning().isEmpty()) {
            return wanted.meaning().equals(found.meaning());
        }
        // The first releases, which stored no reading, did not always record what their files stated.
        return !needsStating(wanted)
                && (!needsStating(found) || !dataset.readerOptions().containsKey("reading"));
    }

    /** Members and leads are numbered 0, 1, 2 whatever they are. Other units that only one side states contradict nothing. */
    private static boolean needsStating(Variable.Dimension dimension) {
        return dimension.values().size() > 1
                && (dimension.isText()
                        || LabelUnits.of(dimension.units())
                                .filter(LabelUnits::areOfTime)
                                .isPresent());
    }

    /** One file may keep a level as float32, and the next as float64. */
    private static boolean isSameValue(Double one, Double other) {
        return one.equals(other) || isFloat32Of(one, other) || isFloat32Of(other, one);
    }

    private static boolean isFloat32Of(double narrow, double wide) {
        return (float) narrow == narrow && Double.parseDouble(Float.toString((float) narrow)) == wide;
    }

    private static <T> boolean allMatch(List<T> wanted, List<T> found, BiPredicate<T, T> isSame) {
        return wanted.size() == found.size()
                && IntStream.range(0, wanted.size())
                        .allMatch(index -> isSame.test(wanted.get(index), found.get(index)));
    }

    private TrixelException mismatch(String verb, String found, String wanted) {
        return new TrixelException(
                ErrorCode.SCHEMA_MISMATCH,
                "%s %s %s, but dataset '%s' has %s. Convert the file, or create a dataset for it with --like.",
                source.name(),
                verb,
                found,
                dataset.name(),
                wanted);
    }

    private static List<String> names(Schema schema) {
        return schema.variables().stream().map(Variable::name).toList();
    }

    private static String describeScalars(Variable variable) {
        return variable.certainScalars().isEmpty()
                ? "no scalar coordinate"
                : variable.certainScalars().stream().map(Object::toString).collect(Collectors.joining(" and "));
    }

    private static String describeOther(Geometry wanted, Geometry found) {
        return describe(wanted).equals(describe(found)) ? "such a grid with other positions" : describe(wanted);
    }

    private static String describe(Geometry geometry) {
        return switch (geometry) {
            case RectilinearGrid grid ->
                "a rectilinear grid of %d x %d cells from latitude %s and longitude %s"
                        .formatted(grid.rows(), grid.columns(), grid.latitude(0) / 1e6, grid.longitude(0) / 1e6);
            case Geometry.CurvilinearGrid grid ->
                "a curvilinear grid of %d x %d cells".formatted(grid.rows(), grid.columns());
            case Geometry.Swath _ -> "the geometry of a swath";
        };
    }

    private static String describe(Schema.Timing timing) {
        return switch (timing) {
            case TIMELESS -> "no time";
            case INSTANTS -> "times without bounds";
            case BOUNDED -> "times with bounds";
        };
    }

    private static String describe(List<Variable.Dimension> dimensions) {
        return dimensions.isEmpty()
                ? "no further dimension"
                : dimensions.stream()
                        .map(dimension -> dimension.labels().size() == 1
                                ? dimension.name() + " = " + dimension.labels().getFirst()
                                : Ascii.truncate(dimension.name() + " = " + dimension.values(), 200, "...]") + " ("
                                        + meaningOf(dimension) + ")")
                        .collect(Collectors.joining(" and "));
    }

    private static String meaningOf(Variable.Dimension dimension) {
        if (dimension.meaning().isEmpty()) {
            return dimension.labels().isEmpty()
                    ? "without units or labels"
                    : Ascii.truncate(String.join(", ", dimension.labels()), 200, "...");
        }
        return dimension.meaning() + (LabelUnits.areOfDates(dimension.units()) ? ", " + dimension.timeKind() : "");
    }
}
