package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.dataset.Variable.ScalarCoordinate;

/**
 * Describes a file's variable for the schema: its units, levels, scalar coordinates and sampling in time. A node refuses
 * a file whose description differs from the dataset's.
 *
 * @param dataset empty for a sample file
 */
record VariableDescriber(
        ArrayDirectory directory,
        ArrayFile file,
        CoordinateFrame frame,
        FileIngestUnits fileUnits,
        Reading reading,
        Optional<Schema> dataset,
        ChunkCache cache) {

    List<Variable> describe(List<FileArray> variables) throws IOException {
        ArrayAttributes global = file.attributesSeenFrom(variables.getFirst().group());
        ArrayAttributes root = file.globalAttributes().without("coordinates");
        Function<FileArray, TimeSampling> samplingOf = fileUnits.areTimeSteps()
                ? new SamplingFinder(global, frame, fileUnits, frame.calendar())::of
                : _ -> TimeSampling.UNKNOWN;
        var described = new ArrayList<Variable>();
        for (FileArray variable : variables) {
            boolean isRunning = isRunningTotal(variable);
            var identifying = new ArrayList<>(scalarsOf(variable, root, isRunning));
            identifying.addAll(widerScalarsOf(variable, root, identifying, isRunning));
            if (!reading.says(ReadingKey.IGNORE_LEVELS, "true")) {
                // A namesake in another group may be a first guess, or of another band.
                identifying.add(ScalarCoordinate.groupOf(
                        variable.name(), LongText.abbreviated(variable.group().replaceAll("^/|/$", ""))));
            }
            identifying.removeIf(scalar -> saysNothing(scalar, variable) && !wasStoredBeforeReadings(scalar, variable));
            identifying.removeIf(scalar -> isVouchedFor(scalar, variable));
            var own = new Variable(
                    variable.name(),
                    unitsOf(variable),
                    dimensionsOf(variable, new DimensionMeanings(directory, variables.size())),
                    identifying,
                    isRunning ? TimeSampling.RUNNING_TOTAL : samplingOf.apply(variable));
            described.add(inDataset(variable)
                    .map(stored -> FormerNames.asStored(own, stored))
                    .orElse(own));
        }
        return List.copyOf(described);
    }

    private List<ScalarCoordinate> scalarsOf(FileArray variable, ArrayAttributes global, boolean isRunning)
            throws IOException {
        var found = new ArrayList<>(
                new ScalarCoordinates(global, directory, frame, fileUnits, cache).of(variable, isRunning));
        if (!reading.says(ReadingKey.IGNORE_LEVELS, "true")) {
            found.addAll(new OtherLevels(directory, global, frame, fileUnits.isGranule(), cache).of(variable, found));
        }
        return found;
    }

    /**
     * Those that only the variable's groups or steps, the global {@code coordinates} or an aside give. Release 0.2 recorded none of
     * these, so a dataset is held only to those that it has.
     */
    private List<ScalarCoordinate> widerScalarsOf(
            FileArray variable, ArrayAttributes root, List<ScalarCoordinate> known, boolean isRunning)
            throws IOException {
        ArrayAttributes seen = file.attributesSeenFrom(variable.group()).withAsides();
        var wider = new ArrayList<>(SeriesAttributes.quantityOf(variable));
        if (variable.attributes().has(BandQuantity.WITH_NUMBERS)) {
            wider.removeIf(scalar -> scalar.name().equals(BandQuantity.NAME));
            quantityOfBand(variable).ifPresent(wider::addFirst);
        }
        if (!seen.equals(root)) {
            wider.addAll(scalarsOf(variable, seen, isRunning));
        }
        if (!reading.says(ReadingKey.IGNORE_LEVELS, "true")) {
            wider.addAll(
                    new OtherLevels(directory, root, frame, fileUnits.isGranule(), cache).membersOfSteps(variable));
        }
        wider.removeAll(known);
        inDataset(variable)
                .ifPresent(stored -> wider.removeIf(scalar -> stored.scalars().stream()
                        .noneMatch(held -> held.name().equals(scalar.name()) && !known.contains(held))));
        return wider;
    }

    /** In the dataset's words, if those may mean the same. */
    private Optional<ScalarCoordinate> quantityOfBand(FileArray band) {
        String given = band.attributes().text(BandQuantity.WITH_NUMBERS);
        BandQuantity own = fileUnits.areTimeSteps() && !reading.says(ReadingKey.IGNORE_LEVELS, "true")
                ? BandQuantity.of(given, ((IngestUnit.Step) fileUnits.units().getFirst()).time(), frame.calendar())
                : new BandQuantity(new BandQuantity(given).asTimes());
        boolean isKeptWhole = LongText.abbreviated(own.text()).equals(own.text());
        return inDataset(band).stream()
                .flatMap(stored -> stored.scalars().stream())
                .filter(held -> held.name().equals(BandQuantity.NAME) && own.fits(new BandQuantity(held.value())))
                .findFirst()
                .or(() -> Optional.of(isKeptWhole ? own.text() : LongText.abbreviated(own.asTimes()))
                        .filter(text -> !text.isEmpty())
                        .map(text -> new ScalarCoordinate(BandQuantity.NAME, text)));
    }

    /** Release 0.2 recorded none that were an aside. */
    private String unitsOf(FileArray variable) {
        boolean isWithout =
                inDataset(variable).filter(stored -> stored.units().isEmpty()).isPresent();
        return (isWithout ? variable.attributes() : variable.attributes().withAsides()).text("units");
    }

    boolean isRunningTotal(FileArray variable) {
        boolean isRunning =
                reading.choiceFor(ReadingKey.TOTALS, variable.name()).equals(Optional.of("running"));
        if (isRunning
                && inDataset(variable).filter(own -> !own.holdsRunningTotals()).isPresent()) {
            throw new UnreadableFile(
                    "%s holds running totals, but the dataset does not. Create one for it, with that --totals",
                    variable.path());
        }
        return isRunning;
    }

    /** cfgrib writes these for a single run, at the ground or on an axis of pressures, where ECMWF's older converter wrote nothing. */
    private boolean saysNothing(ScalarCoordinate scalar, FileArray variable) {
        ArrayAttributes attributes = variable.attributes();
        boolean isSingleRun = attributes
                .number("GRIB_totalNumber", 0)
                .map(members -> members.intValue() == 0)
                .orElseGet(() -> attributes.text("GRIB_dataType").matches("an|fc"));
        String plainLevel = frame.furtherDimensionsOf(variable).isEmpty() ? "surface" : "surface|isobaricInhPa";
        return (scalar.name().equals("GRIB_typeOfLevel") && scalar.value().matches(plainLevel))
                || (isSingleRun && scalar.equals(new ScalarCoordinate("realization", "0")));
    }

    private boolean wasStoredBeforeReadings(ScalarCoordinate scalar, FileArray variable) {
        return !reading.has(ReadingKey.READING)
                && inDataset(variable)
                        .filter(own -> own.scalars().contains(scalar))
                        .isPresent();
    }

    /** The first release recorded no scalar coordinates, so only the user can say that a file's are such a dataset's. */
    private boolean isVouchedFor(ScalarCoordinate scalar, FileArray variable) {
        return !reading.has(ReadingKey.READING)
                && reading.items(ReadingKey.IGNORE).contains(scalar.name())
                && inDataset(variable).filter(own -> own.scalars().isEmpty()).isPresent();
    }

    private Optional<Variable> inDataset(FileArray variable) {
        return dataset.flatMap(schema -> schema.variable(variable.name()));
    }

    private List<Variable.Dimension> dimensionsOf(FileArray variable, DimensionMeanings meanings) throws IOException {
        var dimensions = new ArrayList<Variable.Dimension>();
        for (ArrayDimension further : frame.furtherDimensionsOf(variable)) {
            Optional<FileArray> axis = directory.axisOf(variable, further).filter(FileArray::holdsNumbers);
            IntToDoubleFunction valueAt = axis.isPresent()
                    ? PlaneReader.readAll(axis.get(), ArrayPlane.oneColumn(List.of(further)), cache)::value
                    : index -> index;
            dimensions.add(meanings.describe(
                    variable,
                    further,
                    IntStream.range(0, further.length())
                            .mapToDouble(valueAt)
                            .boxed()
                            .toList()));
        }
        return List.copyOf(dimensions);
    }
}
