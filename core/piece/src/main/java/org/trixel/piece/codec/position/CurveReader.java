package org.trixel.piece.codec.position;

import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.value.PackedCodes;

/**
 * Decodes the positions, times or indexes that {@link CurveWriter} encoded, from the content of a
 * {@link ChecksummedBlock}. It holds scratch space, so each thread needs its own.
 */
public final class CurveReader {
    private int[] places = {};
    private int[][] jumps = new int[CurveWriter.BREAK_LENGTH][0];

    /** A curve whose codes have been found, but not decoded. */
    private record Stored(int[] widths, int breaks, PackedCodes[] lists, byte[] bytes, int start) {
        static Stored read(ByteReader in, int count, int columns) {
            int[] widths = new int[columns];
            int width = 0;
            for (int column = 0; column < columns; column++) {
                widths[column] = in.readBetween(0, CurveWriter.MAX_WIDTH);
                width += widths[column];
            }
            int breaks = in.readBetween(0, count);
            PackedCodes[] lists = new PackedCodes[breaks == 0 ? 0 : 1 + CurveWriter.BREAK_LENGTH * columns];
            for (int list = 0; list < lists.length; list++) {
                lists[list] = PackedCodes.read(in, breaks);
            }
            int start = in.skip(Math.ceilDiv(count * width, Byte.SIZE));
            in.expectEnd();
            return new Stored(widths, breaks, lists, in.array(), start);
        }

        CurveLoops.Field differences(int column) {
            int stride = widths[0] + (widths.length > 1 ? widths[1] : 0);
            int width = widths[column];
            return new CurveLoops.Field(
                    bytes, start, stride, column * widths[0], width, 0, (int) -CurveWriter.biasOf(width));
        }

        PackedCodes jumps(int column, int kind) {
            return lists[1 + CurveWriter.BREAK_LENGTH * column + kind];
        }
    }

    /**
     * The length of an array that takes a column: it is written by whole vectors, and a break may reach past its end.
     */
    public static int roomFor(int count) {
        return count + CurveLoops.MAX_LANES;
    }

    /**
     * Reads columns whose numbers were below 2^31, and adds its origin to each. Returns whether all the numbers lay
     * from 0 to their column's greatest.
     */
    public boolean read(ByteReader in, int count, int[][] columns, int[] origins, int[] greatest) {
        CurveLoops loops = CurveLoops.KERNELS.best();
        Stored stored = Stored.read(in, count, columns.length);
        findPlaces(stored, count, loops);
        boolean areInRange = true;
        for (int column = 0; column < columns.length; column++) {
            loops.unpack(stored.differences(column), count, columns[column]);
            for (int kind = 0; stored.breaks > 0 && kind < CurveWriter.BREAK_LENGTH; kind++) {
                loops.unpack(CurveLoops.Field.of(stored.jumps(column, kind)), stored.breaks, jumps[kind]);
            }
            putJumps(stored.breaks, columns[column]);
            areInRange &= loops.integrate(columns[column], count, origins[column], greatest[column]);
        }
        return areInRange;
    }

    private void findPlaces(Stored stored, int count, CurveLoops loops) {
        if (places.length < roomFor(stored.breaks)) {
            places = new int[roomFor(2 * stored.breaks)];
            jumps = new int[CurveWriter.BREAK_LENGTH][places.length];
        }
        if (stored.breaks > 0) {
            loops.unpack(CurveLoops.Field.of(stored.lists[0]), stored.breaks, places);
        }
        for (int i = 0, place = 0; i < stored.breaks; i++) {
            place += places[i];
            Corruption.check(place >= 0 && place < count, "positions break outside their patch");
            places[i] = place;
        }
    }

    private void putJumps(int breaks, int[] differences) {
        int[] numbers = jumps[0];
        int[] strides = jumps[1];
        int[] bends = jumps[2];
        for (int i = 0; i < breaks; i++) {
            int place = places[i];
            differences[place] = numbers[i];
            differences[place + 1] = strides[i] - 2 * numbers[i];
            differences[place + 2] = bends[i] + numbers[i] - strides[i];
        }
    }

    /** Reads one column of any numbers, and adds an origin to each. Slower. */
    public void read(ByteReader in, int count, long origin, long[] column) {
        CurveLoops loops = CurveLoops.KERNELS.best();
        Stored stored = Stored.read(in, count, 1);
        findPlaces(stored, count, loops);
        int[] differences = new int[roomFor(count)];
        loops.unpack(stored.differences(0), count, differences);
        for (int i = 0; i < count; i++) {
            column[i] = differences[i];
        }
        for (int i = 0; i < stored.breaks; i++) {
            long number = stored.jumps(0, 0).get(i);
            long stride = stored.jumps(0, 1).get(i);
            column[places[i]] = number;
            column[places[i] + 1] = stride - 2 * number;
            column[places[i] + 2] = stored.jumps(0, 2).get(i) + number - stride;
        }
        long number = origin;
        long stride = 0;
        long bend = 0;
        for (int i = 0; i < count; i++) {
            bend += column[i];
            stride += bend;
            number += stride;
            column[i] = number;
        }
    }
}
