package org.trixel.formats.read.cf;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.LayerValues;

/**
 * Reads the values of the chosen variables, layer by layer, with the reading's choices of what is missing. Not
 * thread-safe.
 */
final class LayerReaders {
    private static final int BAND_CELLS = 1 << 18;
    private static final int SAMPLE_CELLS = 1 << 24;
    private static final int MAX_SAMPLE_BANDS = 1 << 12;
    private static final int BANDS_OF_A_GLANCE = 8;
    private static final double GOLDEN_RATIO = (Math.sqrt(5) - 1) / 2;

    private final CoordinateFrame frame;
    private final ArrayPlane plane;
    private final int units;
    private final ChunkCache cache;
    private final double stepBytes;
    private long plannedCapacity;
    private final List<PlaneReader> readers = new ArrayList<>();
    private final List<Layer> layers = new ArrayList<>();

    /** @param unsettledFill NaN, or a Zarr fill value that the reading gives no meaning, and that must not occur
     * @param unsettledMarks empty if the reading says what those mean */
    private record Layer(
            FileArray variable,
            PlaneReader reader,
            int index,
            double unsettledFill,
            Optional<DoubtfulMarks> unsettledMarks) {}

    LayerReaders(
            List<FileArray> variables,
            CoordinateFrame frame,
            ArrayPlane plane,
            int units,
            Reading reading,
            ChunkCache cache) {
        this.frame = frame;
        this.plane = plane;
        this.units = units;
        this.cache = cache;
        stepBytes = variables.stream()
                        .mapToDouble(variable -> (double) layerCount(variable)
                                * variable.numbers().type().bytes())
                        .sum()
                * plane.rows()
                * plane.columns();
        for (FileArray variable : variables) {
            var reader = new PlaneReader(asChosen(variable, reading), plane, cache);
            readers.add(reader);
            double fill = ZarrFills.unsettledOf(variable, reading);
            Optional<DoubtfulMarks> marks =
                    reading.choiceFor(ReadingKey.MARKS, variable.name()).isEmpty()
                            ? Optional.of(new DoubtfulMarks(variable))
                            : Optional.empty();
            IntStream.range(0, layerCount(variable))
                    .forEach(index -> layers.add(new Layer(variable, reader, index, fill, marks)));
        }
    }

    int count() {
        return layers.size();
    }

    int units() {
        return units;
    }

    ArrayPlane plane() {
        return plane;
    }

    int chunkRows(int layer) {
        return layers.get(layer).reader().chunkRows();
    }

    /** For an ingest. */
    LayerValues readSettled(int unit, int layer, int firstRow, int rowCount) throws IOException {
        LayerValues values = read(unit, layer, firstRow, rowCount);
        Layer chosen = layers.get(layer);
        if (!Double.isNaN(chosen.unsettledFill()) && ZarrFills.occursIn(values, chosen.unsettledFill())) {
            throw new UnreadableFile("%s", ZarrFills.doubtAbout(chosen.variable()));
        }
        chosen.unsettledMarks().ifPresent(marks -> marks.add(values));
        chosen.unsettledMarks().flatMap(DoubtfulMarks::doubt).ifPresent(doubt -> {
            throw new UnreadableFile("%s", doubt);
        });
        return values;
    }

    void checkUncorrected(int layer, Reading reading) {
        if (layers.get(layer).reader().hasCorrected()) {
            FormerReadings.checkCorrection(layers.get(layer).variable(), reading);
        }
    }

    /** Looks at the first step of each variable of floats, in a few bands from top to bottom. */
    boolean showsCorrections() throws IOException {
        int bands = Math.ceilDiv(plane.rows(), bandRows());
        for (int layer = 0; layer < count(); layer++) {
            Layer chosen = layers.get(layer);
            if (chosen.index() == 0 && chosen.variable().numbers().type().isFloat()) {
                for (int band = 0; band < bands; band += Math.ceilDiv(bands, BANDS_OF_A_GLANCE)) {
                    int row = band * bandRows();
                    read(0, layer, row, Math.min(bandRows(), plane.rows() - row));
                }
            }
        }
        return readers.stream().anyMatch(PlaneReader::hasCorrected);
    }

    LayerValues read(int unit, int layer, int firstRow, int rowCount) throws IOException {
        fitCache();
        Layer chosen = layers.get(layer);
        var fixed = new HashMap<ArrayDimension, Integer>();
        ArrayPlane.locate(unit, frame.stepDimensions(), fixed);
        ArrayPlane.locate(chosen.index(), frame.furtherDimensionsOf(chosen.variable()), fixed);
        return chosen.reader().read(fixed, firstRow, rowCount);
    }

    /** Whether no cell of a variable has a value in this unit. */
    boolean isEmpty(int unit, FileArray variable, boolean isZeroNothing) throws IOException {
        int first = firstLayerOf(variable);
        for (int layer = first; layer < first + layerCount(variable); layer++) {
            for (int row = 0; row < plane.rows(); row += bandRows()) {
                LayerValues band = read(unit, layer, row, Math.min(bandRows(), plane.rows() - row));
                double zero = reachOfZero(band);
                if (IntStream.range(0, band.length())
                        .mapToDouble(band::value)
                        .anyMatch(value -> isZeroNothing ? Math.abs(value) > zero : !Double.isNaN(value))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Packing with an offset keeps a zero only to the nearest step. */
    static double reachOfZero(LayerValues band) {
        return band.packing().offset() == 0 ? 0 : Math.abs(band.packing().scale()) / 2;
    }

    /** Of all the values that have been read, fills aside. */
    long outOfRange() {
        return readers.stream().mapToLong(PlaneReader::outOfRange).sum();
    }

    int firstLayerOf(FileArray variable) {
        return Iterables.indexOf(layers, layer -> layer.variable().isSameAs(variable));
    }

    /** How many rows to read at once, for a check of the values. */
    int bandRows() {
        return Math.clamp(BAND_CELLS / plane.columns(), 1, plane.rows());
    }

    /** Gives all the values of a small variable, and bands from all over a large one. */
    void sample(FileArray variable, Consumer<LayerValues> action) throws IOException {
        int rows = bandRows();
        int bands = Math.ceilDiv(plane.rows(), rows);
        int own = layerCount(variable);
        long all = (long) units * own * bands;
        int wanted = Math.min(MAX_SAMPLE_BANDS, SAMPLE_CELLS / (rows * plane.columns()));
        // An even stride could meet the same rows, or the same hour, every time.
        long[] chosen = LongStream.range(0, Math.min(all, wanted))
                .map(index -> all <= wanted ? index : (long) (((double) index * GOLDEN_RATIO % 1) * (double) all))
                .distinct()
                .sorted()
                .toArray();
        int first = firstLayerOf(variable);
        for (long band : chosen) {
            int row = (int) (band % bands) * rows;
            int layer = first + (int) (band / bands % own);
            action.accept(read((int) (band / bands / own), layer, row, Math.min(rows, plane.rows() - row)));
        }
    }

    private void fitCache() {
        if (plannedCapacity != cache.capacityBytes() && !frame.stepDimensions().isEmpty()) {
            plannedCapacity = cache.capacityBytes();
            cache.clear();
            // Leaves room for the cache's own overhead.
            long stepsThatFit = (long) (0.8 * plannedCapacity / stepBytes);
            readers.forEach(reader -> reader.keepAtMost(frame.stepDimensions().getLast(), stepsThatFit));
        }
    }

    private int layerCount(FileArray variable) {
        return ArrayPlane.oneColumn(frame.furtherDimensionsOf(variable)).rows();
    }

    private static FileArray asChosen(FileArray variable, Reading reading) {
        FileArray chosen = ZarrFills.asChosen(
                DoubtfulMarks.areMissing(variable, reading) ? new DoubtfulMarks(variable).asMissing() : variable,
                reading);
        return reading.choiceFor(ReadingKey.VALID_RANGE, variable.name()).equals(Optional.of("ignored"))
                ? ValidRange.without(chosen)
                : chosen;
    }
}
