package org.trixel.formats.read.cf;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.LayerValues;

/**
 * Finds a sample file's {@link RepeatedCells}, and checks that a later file repeats the same ones. Each outer cell, and
 * each that may share its position, gets a 64-bit fingerprint of its position and all its values.
 *
 * <p>Equal values prove a copy only if chance would hardly give them: two gauges at one site are both 0 on a dry day.
 */
final class RepeatFinder {
    /** Of a sample file, which may be a whole archive. An ingest compares every value. */
    private static final double MAX_VALUES_SAMPLED = 1 << 27;

    /** So many different values do not agree by chance. Nor does one that has more digits than a gauge reports. */
    private static final int TELLING_VALUES = 2;

    private static final int MAX_ROUND_DIGITS = 4;

    /** An ocean model gives all the blocks of land that it leaves out one position. */
    private static final int MIN_CELLS_OF_PLACEHOLDER = 3;

    private final LayerReaders values;
    private final int columns;

    /** Row-major indices, rising. */
    private final long[] cells;

    private final long[] places;
    private final long[] fingerprints;

    /** Of these cells, those that have any value, and those that have one besides 0. */
    private final BitSet valued = new BitSet();

    private final BitSet telling = new BitSet();

    /** A few of the values besides 0 of those that share a position. */
    private final Set<Double> sharedValues = new HashSet<>();

    private RepeatFinder(PositionReader positions, LayerReaders values) throws IOException {
        this.values = values;
        columns = values.plane().columns();
        int rows = values.plane().rows();
        boolean hasEdges = !RepeatedEdges.candidatesOf(values.plane()).isEmpty();
        LongPredicate mayBeShared = SharedPlaces.of(positions, (long) rows * columns);
        LongStream.Builder indices = LongStream.builder();
        LongStream.Builder found = LongStream.builder();
        SharedPlaces.forEachPlace(positions, (cell, place) -> {
            if (mayBeShared.test(place)
                    || (hasEdges && (isOuter(cell / columns, rows) || isOuter(cell % columns, columns)))) {
                indices.add(cell);
                found.add(place);
            }
        });
        cells = indices.build().toArray();
        places = found.build().toArray();
        fingerprints = places.clone();
    }

    static RepeatedCells settle(
            PositionReader positions, LayerReaders values, ListLabels labels, boolean isSample, ReadingDraft draft)
            throws IOException {
        if (isSample && !draft.settled().has(ReadingKey.REPEATED)) {
            return new RepeatFinder(positions, values).find(labels, draft);
        }
        RepeatedEdges edges = RepeatedEdges.of(draft.settled(), values.plane());
        Optional<String> others = draft.settled().items(ReadingKey.REPEATED).stream()
                .filter(OtherRepeats::isItem)
                .findFirst();
        return edges.lines().isEmpty() && others.isEmpty()
                ? RepeatedCells.NONE
                : new RepeatFinder(positions, values).check(edges, others);
    }

    private RepeatedCells find(ListLabels labels, ReadingDraft draft) throws IOException {
        // Most grids repeat no position, and then no value need be read.
        if (laterAmong(places, RepeatedEdges.NONE).isEmpty() || (labels.isList() && labels.nameEachEntry())) {
            return RepeatedCells.NONE;
        }
        double all = (double) values.units() * values.count() * values.plane().rows() * columns;
        addValues((int) Math.min(values.units(), Math.ceil(all / MAX_VALUES_SAMPLED)));
        RepeatedEdges edges = repeatedEdges();
        BitSet later = laterAmong(places, edges);
        BitSet going = laterAmong(fingerprints, edges);
        if (labels.isList() && !(going.equals(later) && areProvenCopies(later, labels))) {
            return RepeatedCells.NONE;
        }
        int[] indices = later.stream().toArray();
        var staying = new BitSet();
        IntStream.range(0, indices.length).filter(at -> !going.get(indices[at])).forEach(staying::set);
        List<String> items = Stream.concat(
                        edges.lines().stream().map(String::valueOf),
                        OtherRepeats.itemFor(cellsAt(later), staying).stream())
                .toList();
        var found = new RepeatedCells(edges, cellsAt(going));
        if (!labels.isList() && restsOnZeros(found, later)) {
            draft.ask(
                    ("some of its cells have the positions and values of others, but those values are 0, which does not"
                                    + " show that they are copies. If they are, give `--repeated '%s'`; if not, `--repeated none`")
                            .formatted(String.join(",", items)),
                    ReadingKey.REPEATED,
                    Reading.OPEN);
        } else {
            draft.settle(ReadingKey.REPEATED, String.join(",", items));
        }
        return found;
    }

    /** For a list, in which every later cell of a position has the values of the first. */
    private boolean areProvenCopies(BitSet later, ListLabels labels) throws IOException {
        var firsts = new HashMap<Long, Long>();
        IntStream.range(0, cells.length).forEach(index -> firsts.putIfAbsent(places[index], cells[index]));
        long[] originals = later.stream()
                .mapToLong(index -> requireNonNull(firsts.get(places[index])))
                .toArray();
        return (sharedValues.size() >= TELLING_VALUES || sharedValues.stream().anyMatch(RepeatFinder::hasManyDigits))
                && !labels.tellApart(cellsAt(later), originals);
    }

    private static boolean hasManyDigits(double value) {
        return Float.isFinite((float) value)
                && new BigDecimal(Float.toString((float) value))
                                .stripTrailingZeros()
                                .precision()
                        > MAX_ROUND_DIGITS;
    }

    /** For a grid: whether cells that have only zeros would go, though no cell shows by other values that it is a copy. */
    private boolean restsOnZeros(RepeatedCells found, BitSet later) {
        int[] going = valued.stream()
                .filter(index -> found.hold(cells[index], columns))
                .toArray();
        boolean arePlaceholders = going.length >= MIN_CELLS_OF_PLACEHOLDER
                && IntStream.of(going).allMatch(index -> later.get(index) && places[index] == places[going[0]]);
        return going.length > 0 && !arePlaceholders && IntStream.of(going).noneMatch(telling::get);
    }

    private RepeatedCells check(RepeatedEdges edges, Optional<String> others) throws IOException {
        var given = new RepeatedCells(
                edges,
                others.map(item -> OtherRepeats.among(cellsAt(laterAmong(places, edges)), item))
                        .orElseGet(() -> new long[0]));
        addValues(1);
        if (!losesNothingWithout(cell -> given.hold(cell, columns))) {
            throw new UnreadableFile(
                    "the reading drops %s for repeating other cells, but this file has positions or values of its own"
                            + " there. Create a dataset for it with `--repeated none`",
                    others.isEmpty() ? "'" + edges.describe() + "'" : "some cells");
        }
        return given;
    }

    private RepeatedEdges repeatedEdges() {
        RepeatedEdges edges = RepeatedEdges.NONE;
        for (RepeatedEdges.Line line : RepeatedEdges.candidatesOf(values.plane())) {
            RepeatedEdges more = edges.plus(line);
            if (LongStream.of(cells).anyMatch(cell -> line.holds(cell, columns))
                    && losesNothingWithout(cell -> more.hold(cell, columns))) {
                edges = more;
            }
        }
        return edges;
    }

    /** Of the cells outside the edges, the indices here of those whose key an earlier one has. */
    private BitSet laterAmong(long[] keys, RepeatedEdges edges) {
        var met = new HashSet<Long>();
        var later = new BitSet();
        for (int index = 0; index < cells.length; index++) {
            if (!edges.hold(cells[index], columns) && !met.add(keys[index])) {
                later.set(index);
            }
        }
        return later;
    }

    private long[] cellsAt(BitSet indices) {
        return indices.stream().mapToLong(index -> cells[index]).toArray();
    }

    private boolean losesNothingWithout(LongPredicate goes) {
        var lost = new HashSet<Long>();
        IntStream.range(0, cells.length)
                .filter(index -> goes.test(cells[index]))
                .forEach(index -> lost.add(fingerprints[index]));
        IntStream.range(0, cells.length)
                .filter(index -> !goes.test(cells[index]))
                .forEach(index -> lost.remove(fingerprints[index]));
        return lost.isEmpty();
    }

    private void addValues(int stepStride) throws IOException {
        BitSet later = laterAmong(places, RepeatedEdges.NONE);
        for (int unit = 0; unit < values.units(); unit += stepStride) {
            for (int layer = 0; layer < values.count(); layer++) {
                for (int index = 0; index < cells.length; ) {
                    int row = (int) (cells[index] / columns);
                    LayerValues band = values.read(
                            unit,
                            layer,
                            row,
                            Math.min(values.bandRows(), values.plane().rows() - row));
                    long first = (long) row * columns;
                    double zero = LayerReaders.reachOfZero(band);
                    for (; index < cells.length && cells[index] < first + band.length(); index++) {
                        // Adding zero makes the two zeros alike.
                        double value = band.value((int) (cells[index] - first)) + 0.0;
                        fingerprints[index] = SharedPlaces.mix(fingerprints[index] ^ Double.doubleToLongBits(value));
                        if (!Double.isNaN(value)) {
                            valued.set(index);
                        }
                        if (Math.abs(value) > zero) {
                            telling.set(index);
                            if (sharedValues.size() < TELLING_VALUES && later.get(index)) {
                                sharedValues.add(value);
                            }
                        }
                    }
                }
            }
        }
    }

    private static boolean isOuter(long index, int length) {
        return index < 2 || index >= length - 2;
    }
}
