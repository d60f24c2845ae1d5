package org.trixel.piece.codec.value;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.bitmap.BitmapCodec;
import org.trixel.piece.codec.bitmap.CellMask;

/** Reads strips bit by bit, as {@code docs/storage-format.md} describes them. It shares no code with their reader. */
final class DocumentedStrips {
    private final ByteReader in;
    private final long[] cells;
    private final int steps;
    private final int form;
    private final int shift;
    private final int widths;
    private final IntToDoubleFunction[] codings;
    private final long[][] missing;

    /** By step, row and column. */
    private final int[][][] errors;

    private final int[] middles;

    DocumentedStrips(ByteReader in, CellMask shape, int steps) {
        this.in = in;
        this.steps = steps;
        cells = shape.words();
        in.skip(2);
        form = in.readByte();
        shift = in.readByte();
        widths = in.readInt();
        codings = new IntToDoubleFunction[steps];
        middles = new int[steps];
        for (int count = in.readByte(); count > 0; count--) {
            readCoding();
        }
        missing = new long[steps][];
        int changing = (form & 4) == 0 ? 0 : readSteps();
        for (int step = 0; step < steps; step++) {
            missing[step] = step == 0 ? new long[32] : missing[step - 1].clone();
            if ((changing >>> step & 1) != 0) {
                BitmapCodec.read(in, in.readByte(), shape, missing[step]);
            }
        }
        errors = new int[steps][32][64];
        readErrors(in.readBytes(in.readCount()));
        in.expectEnd();
    }

    private int readSteps() {
        int set = 0;
        for (int bit = 0; bit < steps; bit += 8) {
            set |= in.readByte() << bit;
        }
        return set;
    }

    private void readCoding() {
        int set = readSteps();
        int kind = in.readByte();
        int least = (int) in.readSigned();
        int span = (int) in.readVarint();
        var _ = in.readSigned();
        var _ = kind % 4 == 2 ? in.readVarint() : 0;
        double size = kind % 4 == 1 ? Double.longBitsToDouble(in.readLong()) : 0;
        double origin = kind % 4 == 1 ? Double.longBitsToDouble(in.readLong()) : 0;
        double scale = kind >= 4 ? Double.longBitsToDouble(in.readLong()) : 0;
        double offset = kind >= 4 ? Double.longBitsToDouble(in.readLong()) : 0;
        IntToDoubleFunction number = switch (kind % 4) {
            case 0 -> code -> code;
            case 1 -> code -> (float) (code * size + origin);
            default -> code -> Float.intBitsToFloat(code ^ (code >> 31 >>> 1));
        };
        for (int step = 0; step < steps; step++) {
            if ((set >>> step & 1) != 0) {
                codings[step] = kind < 4 ? number : code -> number.applyAsDouble(code) * scale + offset;
                middles[step] = least + (span >>> 1 >>> shift << shift);
            }
        }
    }

    private int coded(int step, int row, int strip) {
        return codings[step] == null ? 0 : (char) ((cells[row] & ~missing[step][row]) >>> 16 * strip);
    }

    private void readErrors(byte[] names) {
        int fold = Integer.highestOneBit(32 / steps);
        int every = new int[] {32, 4, 1}[form >> 3];
        for (int place = 0, runs = 0; place < 32 / fold * 4; place++) {
            for (int slot = 0, before = 0, width = 0; slot < fold * steps; slot++) {
                int row = place / 4 * fold + slot / steps;
                int some = coded(slot % steps, row, place % 4);
                if (some != 0 && (some != before || slot == steps || slot % every == 0)) {
                    int name = names[runs / 2] >> runs % 2 * 4 & 15;
                    width = name == 0 ? 0 : Integer.numberOfTrailingZeros(Integer.expand(1 << name - 1, widths)) + 1;
                    runs++;
                }
                before = some;
                readSlot(some, width, errors[slot % steps][row], place % 4 * 16);
            }
        }
    }

    private void readSlot(int some, int width, int[] row, int first) {
        byte[] bytes = in.readBytes((Integer.bitCount(some) * width + 7) / 8);
        for (int lane = 0, bit = 0; lane < 16; lane++) {
            if ((some >>> lane & 1) != 0) {
                row[first + lane] = width == 0 ? 0 : -(1 << width - 1);
                for (int place = 0; place < width; place++, bit++) {
                    row[first + lane] += (bytes[bit / 8] >> bit % 8 & 1) << place;
                }
            }
        }
    }

    /** By step and cell. */
    double[][] values() {
        double[][] values =
                new double[steps][Arrays.stream(cells).mapToInt(Long::bitCount).sum()];
        for (int step = 0; step < steps; step++) {
            int[] above = new int[64];
            Arrays.fill(above, middles[step]);
            for (int row = 0, cell = 0; row < 32; row++) {
                for (int column = 0, rise = 0; column < 64; column++) {
                    if (coded(step, row, column / 16) != 0) {
                        rise = ((form & 1) == 0 ? 0 : rise) + (errors[step][row][column] << shift);
                        above[column] += rise;
                    }
                    if ((cells[row] >>> column & 1) != 0) {
                        values[step][cell++] = (missing[step][row] >>> column & 1) != 0
                                ? Double.NaN
                                : codings[step] == null ? 0 : codings[step].applyAsDouble(above[column]);
                    }
                }
            }
        }
        return values;
    }
}
