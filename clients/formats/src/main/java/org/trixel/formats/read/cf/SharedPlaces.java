package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.trixel.model.cells.CellPositions;

/**
 * Finds the positions that several cells of a grid may share, with Bloom filters, since a large grid's would not fit in
 * memory. It misses none, and takes a few in a hundred others for shared.
 */
final class SharedPlaces {
    /** Their filter takes 128 MiB. */
    private static final long MAX_CELLS_A_PASS = 1 << 27;

    private static final int MAX_FILTER_WORDS = 1 << 24;

    private SharedPlaces() {}

    /** A place is a position's 64 bits, {@link #mix mixed}. */
    interface PlaceAction {
        void accept(long cell, long place);
    }

    static LongPredicate of(PositionReader positions, long cells) throws IOException {
        long passes = Math.ceilDiv(cells, MAX_CELLS_A_PASS);
        LongStream.Builder metAgain = LongStream.builder();
        for (long pass = 0; pass < passes; pass++) {
            long share = pass;
            var met = new PlaceFilter(cells);
            forEachPlace(positions, (_, place) -> {
                if (Math.floorMod(mix(place), passes) == share && !met.add(place)) {
                    metAgain.add(place);
                }
            });
        }
        long[] places = metAgain.build().toArray();
        var shared = new PlaceFilter(4L * places.length);
        LongStream.of(places).forEach(shared::add);
        return shared::mayHold;
    }

    /** Passes over cells without a position. */
    static void forEachPlace(PositionReader positions, PlaceAction action) throws IOException {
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

    /** A bijection in which every bit affects all others. */
    static long mix(long bits) {
        long mixed = bits;
        for (int round = 0; round < 3; round++) {
            mixed = (mixed ^ (mixed >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L + 1;
        }
        return mixed;
    }

    /** A place's four bits lie in one word, so that it costs one cache miss. */
    private static final class PlaceFilter {
        private final long[] words;

        PlaceFilter(long places) {
            words = new long[Math.clamp(places / 4, 1, MAX_FILTER_WORDS)];
        }

        /** False if it may have been added before. */
        boolean add(long place) {
            boolean isNew = !mayHold(place);
            words[wordOf(place)] |= bitsOf(place);
            return isNew;
        }

        boolean mayHold(long place) {
            return (bitsOf(place) & ~words[wordOf(place)]) == 0;
        }

        private int wordOf(long place) {
            return (int) ((place >>> Integer.SIZE) * words.length >>> Integer.SIZE);
        }

        private static long bitsOf(long place) {
            return 1L << (place >>> 8) | 1L << (place >>> 14) | 1L << (place >>> 20) | 1L << (place >>> 26);
        }
    }
}
