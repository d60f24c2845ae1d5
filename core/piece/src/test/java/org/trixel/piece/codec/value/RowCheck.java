package org.trixel.piece.codec.value;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.trixel.model.cells.LayerValues;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/** Holds a {@link RowSource} to the values that went into its block. */
final class RowCheck {
    private static final int COLUMN = 64;

    private RowCheck() {}

    static Slots randomSlots(Random random) {
        return Slots.of(random.nextBoolean() ? 1 << random.nextInt(6) : random.nextInt(1, 33));
    }

    static CellMask randomCells(Random random) {
        long[] rows = new long[32];
        int kind = random.nextInt(4);
        int top = random.nextInt(32);
        Arrays.setAll(rows, row -> switch (kind) {
            case 0 -> -1;
            case 1 -> row < top ? 0 : -1L >>> Math.max(0, 40 - 3 * (row - top));
            case 2 -> random.nextInt(3) == 0 ? 0 : random.nextLong();
            default -> row > top ? 0 : -1L << row;
        });
        rows[top] |= 1L << random.nextInt(64);
        return CellMask.of(rows);
    }

    /** Takes some lines, and some slots of each strip. */
    static String firstFault(RowSource source, CellMask cells, List<LayerValues> values, int steps, Random random) {
        Slots slots = source.slots();
        Sheet sheet = new Sheet(2 * COLUMN);
        Arrays.fill(sheet.codes(), 77);
        int[] valid = random.ints(2 * COLUMN).toArray();
        int[] selected = valid.clone();
        int classes = random.nextInt(1 << 16);
        int stride = random.nextBoolean() ? 1 : 3;
        source.start(sheet, COLUMN);
        for (int line = random.nextInt(stride); line < slots.lines(); line += 1 + random.nextInt(stride)) {
            int[] asked = random.ints(8).map(word -> word | -random.nextInt(2)).toArray();
            int[] live = asked.clone();
            source.moveTo(line, valid);
            if (source.hasClasses()) {
                source.select(classes, selected);
            }
            source.decode(live);
            for (int place = 0; place < Slots.MAX * Long.SIZE; place++) {
                int slot = place / Long.SIZE;
                int column = COLUMN + place % Long.SIZE;
                int step = slot % slots.steps();
                int cell = slot >= slots.count() || (steps >>> step & 1) == 0
                        ? -1
                        : cellAt(cells.words(), line * slots.fold() + slot / slots.steps(), column - COLUMN);
                double value = cell < 0 ? Double.NaN : values.get(step).value(cell);
                boolean isRight = has(valid[column], slot) != Double.isNaN(value);
                if (Double.isNaN(value)) {
                    isRight &= cell < 0 || source.mayHaveMissing();
                } else if (has(live[column / 16], slot)) {
                    isRight &= has(asked[column / 16], slot) && decodesTo(value, source, sheet, column, slot);
                } else if (has(asked[column / 16], slot)) {
                    isRight &= Double.doubleToRawLongBits(value) == 0;
                }
                if (source.hasClasses() && !Double.isNaN(value)) {
                    isRight &= has(selected[column], slot) == has(classes, (int) value);
                }
                if (!isRight) {
                    return "line %d, slot %d, column %d: %s, %s".formatted(line, slot, column, value, source.codings());
                }
            }
        }
        return "";
    }

    private static boolean decodesTo(double value, RowSource source, Sheet sheet, int column, int slot) {
        int code = sheet.codes()[Sheet.index(column, slot)];
        int low = sheet.lows()[Sheet.index(column, slot)];
        int right = 0;
        for (Coding coding : source.codings()) {
            if (has(coding.slots(), slot)) {
                boolean isInBounds = Double.doubleToRawLongBits(value) == 0
                        ? code == coding.zero()
                        : code >= coding.least()
                                && code <= coding.greatest()
                                && (coding.number(code, low) == 0 || (code ^ code >> 31) >= coding.gap());
                double found = coding.value(code, low);
                right += isInBounds && Double.compare(found, value) == 0 ? 1 : 2;
            }
        }
        return right == 1;
    }

    private static int cellAt(long[] rows, int row, int column) {
        int cell = Long.bitCount(rows[row] & (1L << column) - 1);
        for (int above = 0; above < row; above++) {
            cell += Long.bitCount(rows[above]);
        }
        return (rows[row] >>> column & 1) == 0 ? -1 : cell;
    }

    private static boolean has(int word, int bit) {
        return (word >>> bit & 1) != 0;
    }
}
