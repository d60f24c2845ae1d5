package org.trixel.formats.read.cf;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Finds the arrays that give a variable's latitude, longitude and time, and returns them as a {@link CoordinateFrame}.
 * The user's hints come first, and then CF's rules. If two candidates fit equally well, the variable is refused.
 */
final class CoordinateFinder {
    private static final int MAX_DATE_FIELDS = 7;

    private final ArrayDirectory directory;
    private final PositionCheck positionCheck;
    private final CoordinateHints hints;
    private final TimeOffsets offsets;
    private final DateFieldFinder dateFields;
    private final IdentityHashMap<FileArray, CoordinateFrame> frames = new IdentityHashMap<>();
    private final List<FileArray> meantAsTime;
    private final List<ArrayDimension> singleSteps;
    private final ListMultimap<CoordinateRole, FileArray> hinted = ArrayListMultimap.create();
    private final ListMultimap<CoordinateRole, FileArray> candidates = ArrayListMultimap.create();
    private final ListMultimap<CoordinateRole, FileArray> merelyNamed = ArrayListMultimap.create();

    CoordinateFinder(ArrayDirectory directory, CoordinateHints hints, PackingChoice packing) {
        this.directory = directory;
        positionCheck = new PositionCheck(directory, packing);
        this.hints = hints;
        dateFields = new DateFieldFinder(directory);
        offsets = new TimeOffsets(directory, hints, dateFields);
        meantAsTime =
                directory.all().stream().filter(CoordinateRole::isMeantAsTime).toList();
        hinted.putAll(
                CoordinateRole.LATITUDE,
                resolve(CoordinateRole.LATITUDE, hints.latitude().stream().toList()));
        hinted.putAll(
                CoordinateRole.LONGITUDE,
                resolve(CoordinateRole.LONGITUDE, hints.longitude().stream().toList()));
        hinted.putAll(CoordinateRole.TIME, resolve(CoordinateRole.TIME, hints.time()));
        if (hints.time().size() > MAX_DATE_FIELDS) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Option 'time' takes one variable; a reference time and the offsets from it; or year, month and day and then up to hour, minute, second and"
                            + " millisecond, with commas between.");
        }
        for (CoordinateRole role : CoordinateRole.values()) {
            candidates.putAll(
                    role,
                    directory.all().stream()
                            .filter(array -> role.fits(array) && !directory.isBounds(array))
                            .toList());
        }
        for (CoordinateRole role : List.of(CoordinateRole.LATITUDE, CoordinateRole.LONGITUDE)) {
            merelyNamed.putAll(
                    role,
                    directory.all().stream()
                            .filter(array ->
                                    role.isInNameOf(array) && !role.isDeclaredBy(array) && !directory.isBounds(array))
                            .toList());
        }
        singleSteps = directory.all().stream()
                .flatMap(array -> array.dimensions().stream())
                .distinct()
                .filter(dimension -> dimension.length() == 1 && isTime(dimension))
                .toList();
    }

    /** Whether an array describes other arrays, and so is not a variable itself. */
    boolean isCoordinate(FileArray array) {
        return array.isAxis()
                || directory.isBounds(array)
                || isPosition(CoordinateRole.LATITUDE, array)
                || isPosition(CoordinateRole.LONGITUDE, array)
                || CoordinateRole.isMeantAsTime(array)
                || (array.dimensions().isEmpty() && directory.isListed(array))
                || hinted.values().stream().anyMatch(array::isSameAs);
    }

    /** Whether it is a coordinate only by its own word, which a measured position (a storm's, say) would give too. */
    boolean onlyClaimsToBePosition(FileArray array) {
        return (CoordinateRole.LATITUDE.isDeclaredBy(array) || CoordinateRole.LONGITUDE.isDeclaredBy(array))
                && !array.isAxis()
                && !directory.isBounds(array)
                && !directory.isListed(array);
    }

    /** A name like 'long' is not enough, unless some variable lists it among its coordinates. */
    private boolean isPosition(CoordinateRole role, FileArray array) {
        return role.isDeclaredBy(array) || (role.fits(array) && directory.isListed(array));
    }

    /** Throws {@link UnreadableFile} with the reason if the variable's cells cannot be placed. */
    CoordinateFrame frameOf(FileArray variable) {
        return frames.computeIfAbsent(variable, this::findFrame);
    }

    private CoordinateFrame findFrame(FileArray variable) {
        var spatial = new CoordinateFrame(
                position(CoordinateRole.LATITUDE, variable),
                position(CoordinateRole.LONGITUDE, variable),
                Optional.empty());
        positionCheck.checkPossible(variable, spatial);
        if (hinted.get(CoordinateRole.LATITUDE).isEmpty()) {
            positionCheck.checkLikely(variable, spatial);
        }
        Optional<TimeCoordinates> timeCoordinates =
                hints.timeless() || hints.datedByAttributes() ? Optional.empty() : timeOf(variable, spatial);
        var frame = new CoordinateFrame(
                spatial.latitude(),
                spatial.longitude(),
                timeCoordinates,
                timeCoordinates.isEmpty() ? singleSteps : List.of(),
                false);
        for (ArrayDimension further : frame.furtherDimensionsOf(variable)) {
            checkFurther(further, frame);
        }
        return frame;
    }

    private FileArray position(CoordinateRole role, FileArray variable) {
        // Beside arrays of positions, a single one is the platform's.
        Comparator<FileArray> preference = Comparator.<FileArray, Boolean>comparing(
                        array -> !isNamedBy(variable, array))
                .thenComparing(array -> array.dimensions().isEmpty());
        return hinted(role, variable).stream()
                .findFirst()
                .or(() -> best(role, variable, preference)
                        .map(found -> unlessRivalled(role, found, variable))
                        .map(found -> unlessOwnIsAbsent(role, found, variable))
                        .map(found -> unlessIndices(role, found, variable)))
                .orElseThrow(() -> new UnreadableFile(
                        "it has no %s. If a variable holds that, name it with the option '%s'", role, role));
    }

    /** Better units do not show that a position which the variable does not name is its own, beside one called 'lat'. */
    private FileArray unlessRivalled(CoordinateRole role, FileArray found, FileArray variable) {
        List<FileArray> rivals = merelyNamed.get(role).stream()
                .filter(array -> (role.mayBe(array) && !array.isAxis()) || directory.lists(variable, array))
                .filter(array -> !array.isSameAs(variable) && liesAlong(variable, array))
                .filter(array -> array.dimensions().containsAll(found.dimensions()))
                .filter(array ->
                        ArrayDirectory.sharedDepth(array, variable) >= ArrayDirectory.sharedDepth(found, variable))
                .toList();
        if (!isNamedBy(variable, found) && !rivals.isEmpty()) {
            throw new UnreadableFile(
                    "its %s could be %s or %s. Choose with the option '%s'",
                    role, found.path(), ArrayDirectory.list(rivals), role);
        }
        return found;
    }

    /** A subset of a file may have lost the positions that a variable lists, and kept those of others. */
    private FileArray unlessOwnIsAbsent(CoordinateRole role, FileArray found, FileArray variable) {
        Optional<String> absent = directory
                .absentFromListOf(variable)
                .filter(name -> role.mayBeCalled(name) && !name.equalsIgnoreCase(found.name()))
                .findFirst();
        if (absent.isPresent() && !isNamedBy(variable, found)) {
            throw new UnreadableFile(
                    "it lists %s, which the file lacks. Add that; or if %s is its %s, name that with the option '%s'",
                    absent.get(), found.path(), role, role);
        }
        return found;
    }

    /** Whole numbers that are merely called 'lat' only count the rows of any true latitudes that lie along them. */
    private FileArray unlessIndices(CoordinateRole role, FileArray found, FileArray variable) {
        if (!found.isAxis()
                || role.isDeclaredBy(found)
                || found.numbers().type().isFloat()) {
            return found;
        }
        return candidates.get(role).stream()
                .filter(array -> !array.isSameAs(variable) && role.isDeclaredBy(array) && liesAlong(variable, array))
                .filter(array -> array.dimensions().containsAll(found.dimensions()))
                .findFirst()
                .orElse(found);
    }

    private Optional<TimeCoordinates> timeOf(FileArray variable, CoordinateFrame spatial) {
        List<FileArray> given = hinted(CoordinateRole.TIME, variable);
        if (given.size() == 2) {
            return Optional.of(TimeCoordinates.AfterReference.of(
                    LeapSecondDetector.timeCoordinateOf(given.getFirst(), spatial, hints.countsLeapSeconds()),
                    given.getLast()));
        }
        if (given.size() > 2) {
            return Optional.of(new TimeCoordinates.DateFields(given));
        }
        // A forecast's reference time is the last resort. A cell's own time beats its step's, except on a plain grid.
        // An axis beats a listed time, unless variables list different ones along it.
        Comparator<FileArray> preference = Comparator.<FileArray, Boolean>comparing(
                        array -> !CoordinateRole.standardName(array).matches("time|"))
                .thenComparing(array -> !isNamedBy(variable, array))
                .thenComparing(array ->
                        spatial.hasAxes() != Collections.disjoint(array.dimensions(), spatial.positionDimensions()))
                .thenComparing(array ->
                        !(directory.lists(variable, array) && directory.listedTimesAlong(array.dimensions()) > 1))
                .thenComparing(array -> !array.isAxis())
                .thenComparing(array -> !CoordinateRole.isMeantAsTime(array));
        Optional<FileArray> time = given.stream()
                .findFirst()
                .or(() ->
                        best(CoordinateRole.TIME, variable, preference).map(found -> unlessOfOthers(found, variable)));
        Optional<TimeCoordinates> timeCoordinates = time.or(() -> hdfEosTime(variable, spatial))
                .map(array -> offsets.refine(
                        LeapSecondDetector.timeCoordinateOf(array, spatial, hints.countsLeapSeconds()),
                        variable,
                        spatial))
                .or(() -> dateFields.timeOf(variable, spatial));
        if (timeCoordinates.isEmpty()) {
            checkTimeless(variable);
        }
        return timeCoordinates;
    }

    /** A valid time comes before a forecast's start, but not if only other variables name it. */
    private FileArray unlessOfOthers(FileArray found, FileArray variable) {
        List<FileArray> own = candidates.get(CoordinateRole.TIME).stream()
                .filter(array -> !array.isSameAs(variable) && isNamedBy(variable, array))
                .toList();
        if (!own.isEmpty() && !isNamedBy(variable, found) && directory.isListed(found)) {
            throw new UnreadableFile(
                    "its time could be %s, which only other variables list, or %s. Choose with the option 'time', and name"
                            + " any lead time after a comma",
                    found.path(), ArrayDirectory.list(own));
        }
        return found;
    }

    private Optional<FileArray> hdfEosTime(FileArray variable, CoordinateFrame spatial) {
        return directory
                .seenFrom(spatial.latitude(), "Time")
                .filter(time -> LeapSecondDetector.isHdfEosTime(time) && spans(variable, time));
    }

    private boolean isTime(ArrayDimension dimension) {
        return dimension.name().equalsIgnoreCase("time")
                || Stream.concat(meantAsTime.stream(), candidates.get(CoordinateRole.TIME).stream())
                        .anyMatch(time -> time.dimensions().equals(List.of(dimension)));
    }

    private Optional<FileArray> best(CoordinateRole role, FileArray variable, Comparator<FileArray> preference) {
        Comparator<FileArray> order = preference
                .thenComparingInt(array -> variable.group().startsWith(array.group())
                        ? -array.group().length()
                        : 0)
                .thenComparing(array -> !role.isDeclaredBy(array));
        List<FileArray> fitting = candidates.get(role).stream()
                .filter(array -> !array.isSameAs(variable) && serves(role, array, variable))
                .filter(array -> directory.lists(variable, array) || !hasNearerNamesake(variable, array))
                .sorted(order)
                .toList();
        if (fitting.size() > 1 && order.compare(fitting.get(0), fitting.get(1)) == 0) {
            throw new UnreadableFile(
                    "its %s could be any of %s. Choose with the option '%s'", role, ArrayDirectory.list(fitting), role);
        }
        return fitting.stream().findFirst();
    }

    private boolean serves(CoordinateRole role, FileArray coordinate, FileArray variable) {
        if (isNamedBy(variable, coordinate)) {
            return spans(variable, coordinate);
        }
        return liesAlong(variable, coordinate) && role.isDeclaredBy(coordinate);
    }

    /** Zarr and plain HDF5 cannot tell one group's dimensions from another's. */
    private boolean hasNearerNamesake(FileArray variable, FileArray coordinate) {
        long depth = ArrayDirectory.sharedDepth(coordinate, variable);
        return directory.named(coordinate.name()).stream()
                .anyMatch(own -> !own.isSameAs(variable)
                        && own.dimensions().equals(coordinate.dimensions())
                        && ArrayDirectory.sharedDepth(own, variable) > depth);
    }

    private static boolean liesAlong(FileArray variable, FileArray coordinate) {
        boolean isRelated =
                !coordinate.dimensions().isEmpty() || variable.group().startsWith(coordinate.group());
        return isRelated && variable.dimensions().containsAll(coordinate.dimensions());
    }

    private boolean isNamedBy(FileArray variable, FileArray coordinate) {
        return (coordinate.isAxis() && variable.dimensions().containsAll(coordinate.dimensions()))
                || directory.lists(variable, coordinate);
    }

    static boolean spans(FileArray variable, FileArray coordinate) {
        return coordinate.dimensions().stream()
                .allMatch(dimension ->
                        dimension.length() == 1 || variable.dimensions().contains(dimension));
    }

    private List<FileArray> hinted(CoordinateRole role, FileArray variable) {
        for (FileArray coordinate : hinted.get(role)) {
            if (!coordinate.holdsNumbers()) {
                throw new UnreadableFile(
                        "%s does not hold numbers. Add a variable that gives the %s in numbers, with CF's units",
                        coordinate.path(), role);
            }
            // Products with several swaths in one file reuse the names of coordinates and dimensions.
            long depth = ArrayDirectory.sharedDepth(coordinate, variable);
            boolean hasItsOwn = directory.named(coordinate.name()).stream()
                    .anyMatch(own -> ArrayDirectory.sharedDepth(own, variable) > depth);
            if (hasItsOwn || !spans(variable, coordinate)) {
                throw new UnreadableFile("it does not lie along %s", coordinate.path());
            }
        }
        return hinted.get(role);
    }

    /** A time that cannot be understood must not pass for none. */
    private void checkTimeless(FileArray variable) {
        for (FileArray time : meantAsTime) {
            if (!time.isSameAs(variable) && (isNamedBy(variable, time) || liesAlong(variable, time))) {
                String units = time.attributes().text("units");
                throw new UnreadableFile(
                        "its time, %s, has the units '%s'. Give it numbers with units like 'hours since 2020-01-01'%s",
                        time.path(), units, units.contains(" as %Y") ? ", as `cdo -r copy IN OUT` does" : "");
            }
        }
    }

    private void checkFurther(ArrayDimension further, CoordinateFrame frame) {
        if (hints.timeless() && isTime(further)) {
            throw new UnreadableFile(
                    "it has %d time steps. Leave out --timeless, or cut the file to one step", further.length());
        }
        if (frame.time().isEmpty() && further.name().equalsIgnoreCase("time")) {
            throw new UnreadableFile("no variable gives its times. If one does, name it with the option 'time'");
        }
        boolean isConfusable = Stream.concat(frame.positionDimensions().stream(), frame.timeDimensions().stream())
                .anyMatch(own -> own.isUnnamed() && own.length() == further.length());
        if (further.isUnnamed() && isConfusable) {
            throw new UnreadableFile(
                    "its dimensions have no names, and their lengths do not tell them apart. Name them");
        }
    }

    /** A bare name is first sought beside the one before it, so that date fields need their group only once. */
    private List<FileArray> resolve(CoordinateRole role, List<String> names) {
        var arrays = new ArrayList<FileArray>();
        for (String name : names) {
            Optional<FileArray> beside =
                    arrays.isEmpty() ? Optional.empty() : directory.seenFrom(arrays.getLast(), name);
            List<FileArray> found = beside.map(List::of).orElseGet(() -> directory.named(name));
            if (found.size() != 1) {
                throw new UnreadableFile(
                        "option '%s' names '%s', which is %s. Name one of %s",
                        role,
                        name,
                        found.isEmpty() ? "not there" : "ambiguous",
                        ArrayDirectory.list(found.isEmpty() ? directory.all() : found));
            }
            arrays.add(found.getFirst());
        }
        return arrays;
    }
}
