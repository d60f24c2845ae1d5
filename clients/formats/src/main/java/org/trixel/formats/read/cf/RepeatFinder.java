package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.HashSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.LayerValues;

/**
 * Finds a sample file's {@link RepeatedEdges}, and checks that a later file repeats the same ones. Each cell that shares
 * a position with an outer one gets a 64-bit fingerprint of its position and all its values.
 */
final class RepeatFinder {
    /** Of a sample file, which may be a whole archive. An ingest compares every value. */
    private static final double MAX_VALUES_SAMPLED = 1 << 27;

    private final LayerReaders values;
    private final int columns;

    /** Row-major indices, rising. */
    private final long[] cells;

    private final long[] fingerprints;

    private RepeatFinder(PositionReader positions, LayerReaders values) throws IOException {
        this.values = values;
        columns = values.plane().columns();
        int rows = values.plane().rows();
        var outer = new HashSet<Long>();
        forEachPlace(positions, (cell, place) -> {
            if (isOuter(cell / columns, rows) || isOuter(cell % columns, columns)) {
                outer.add(place);
            }
        });
        LongStream.Builder indices = LongStream.builder();
        LongStream.Builder places = LongStream.builder();
        forEachPlace(positions, (cell, place) -> {
            if (outer.contains(place)) {
                indices.add(cell);
                places.add(place);
            }
        });
        cells = indices.build().toArray();
        fingerprints = places.build().toArray();
    }

    static RepeatedEdges settle(PositionReader positions, LayerReaders values, boolean isSample, ReadingDraft draft)
            throws IOException {
        if (isSample && !draft.settled().has(ReadingKey.REPEATED)) {
            RepeatedEdges found = find(positions, values);
            draft.settle(ReadingKey.REPEATED, found.describe());
            return found;
        }
        RepeatedEdges given = RepeatedEdges.of(draft.settled(), values.plane());
        check(given, positions, values);
        return given;
    }

    private static RepeatedEdges find(PositionReader positions, LayerReaders values) throws IOException {
        ArrayPlane plane = values.plane();
        if (RepeatedEdges.candidatesOf(plane).isEmpty()) {
            return RepeatedEdges.NONE;
        }
        var finder = new RepeatFinder(positions, values);
        // Most grids repeat no position, and then no value need be read.
        if (finder.repeatedSoFar().lines().isEmpty()) {
            return RepeatedEdges.NONE;
        }
        double all = (double) values.units() * values.count() * plane.rows() * plane.columns();
        finder.addValues((int) Math.min(values.units(), Math.ceil(all / MAX_VALUES_SAMPLED)));
        return finder.repeatedSoFar();
    }

    private static void check(RepeatedEdges edges, PositionReader positions, LayerReaders values) throws IOException {
        if (edges.lines().isEmpty()) {
            return;
        }
        var finder = new RepeatFinder(positions, values);
        finder.addValues(1);
        if (!finder.losesNothingWithout(edges)) {
            throw new UnreadableFile(
                    "the reading drops '%s' for repeating other cells, but this file has positions or values of its own"
                            + " there. Create a dataset for it with `--repeated none`",
                    edges.describe());
        }
    }

    private RepeatedEdges repeatedSoFar() {
        RepeatedEdges edges = RepeatedEdges.NONE;
        for (RepeatedEdges.Line line : RepeatedEdges.candidatesOf(values.plane())) {
            if (LongStream.of(cells).anyMatch(cell -> line.holds(cell, columns))
                    && losesNothingWithout(edges.plus(line))) {
                edges = edges.plus(line);
            }
        }
        return edges;
    }

    private boolean losesNothingWithout(RepeatedEdges edges) {
        var lost = new HashSet<Long>();
        IntStream.range(0, cells.length)
                .filter(index -> edges.hold(cells[index], columns))
                .forEach(index -> lost.add(fingerprints[index]));
        IntStream.range(0, cells.length)
                .filter(index -> !edges.hold(cells[index], columns))
                .forEach(index -> lost.remove(fingerprints[index]));
        return lost.isEmpty();
    }

    private void addValues(int stepStride) throws IOException {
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
                    for (; index < cells.length && cells[index] < first + band.length(); index++) {
                        // Adding zero makes the two zeros alike.
                        double value = band.value((int) (cells[index] - first)) + 0.0;
                        fingerprints[index] = mix(fingerprints[index] ^ Double.doubleToLongBits(value));
                    }
                }
            }
        }
    }

    private interface PlaceAction {
        void accept(long cell, long place);
    }

    /** Passes over cells without a position. */
    private static void forEachPlace(PositionReader positions, PlaceAction action) throws IOException {
        var next = new AtomicLong();
        positions.forEachBand(band -> {
            long first = next.getAndAdd(band.latitudes().length);
            for (int cell = 0; cell < band.latitudes().length; cell++) {
                if (band.latitudes()[cell] != CellPositions.DROPPED) {
                    action.accept(
                            first + cell,
                            mix(((long) band.latitudes()[cell] << Integer.SIZE) + band.longitudes()[cell]));
                }
            }
        });
    }

    private static boolean isOuter(long index, int length) {
        return index < 2 || index >= length - 2;
    }

    /** A bijection in which every bit affects all others. */
    private static long mix(long bits) {
        long mixed = bits;
        for (int round = 0; round < 3; round++) {
            mixed = (mixed ^ (mixed >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L + 1;
        }
        return mixed;
    }
}
