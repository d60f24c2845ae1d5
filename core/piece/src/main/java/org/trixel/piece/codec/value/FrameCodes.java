package org.trixel.piece.codec.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Coding.Kind;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * Gives the frames of a block one {@link Coding} for each packing, and decodes them so, for {@link FrameRows}. Each frame
 * took the first coding that fitted it, so one with few values may have a narrower coding than its field. Such a frame is
 * coded again here. The others are read where they lie.
 */
final class FrameCodes {
    private static final int MAX_FLOAT = Float.floatToRawIntBits(Float.MAX_VALUE);

    private final PackedCodes[] stored = new PackedCodes[Slots.MAX];
    private final ValueCoding[] storedAs = new ValueCoding[Slots.MAX];
    private final Packing[] packings = new Packing[Slots.MAX];
    private final SlotCodes codes = new SlotCodes();
    private final SlotCodes lows = new SlotCodes(codes);

    /** For each step that was coded again: the codes, and then their low halves. */
    private final byte[][] recoded = new byte[Slots.MAX][0];

    private final int[] some = new int[Long.SIZE / Sheet.LANES];
    private double[] numbers = {};
    private Slots slots = Slots.of(1);

    // Each has a bit for a step.
    private int steps;
    private int withZeros;
    private int inPlanes;

    // Words of the slots whose codes have the sign last, and of those with low halves.
    private int signLast;
    private int wide;

    private int classBits;
    private int least;
    private int greatest;
    private int gap;

    void clear(Slots slots) {
        this.slots = slots;
        steps = withZeros = inPlanes = signLast = wide = classBits = 0;
    }

    void add(int step, FrameReader frame) {
        PackedCodes packed = frame.codes();
        if (frame.nonZeroCount() == 0) {
            return;
        }
        stored[step] = packed;
        storedAs[step] = frame.coding();
        packings[step] = frame.packingOrNone();
        codes.putCells(step, slots.steps(), frame.nonZero());
        steps |= 1 << step;
        withZeros |= (frame.packing() != null && frame.hasZeros() ? 1 : 0) << step;
        inPlanes |= (frame.hasPlanes() ? 1 : 0) << step;
        boolean mayBeClasses = storedAs[step] == ValueCoding.INTEGER && frame.packing() == null && packed.areClasses();
        classBits |= mayBeClasses ? (int) packed.codeOf(packed.largest()) : BitPlanes.CLASSES;
    }

    /** The steps that have codes. */
    int steps() {
        return steps;
    }

    /** A number that no value is above, if all are classes; otherwise one that is no class. */
    int classBits() {
        return classBits;
    }

    int bytesHeld() {
        int bytes = codes.cells.length * (Long.BYTES + Integer.BYTES) + numbers.length * Double.BYTES;
        return bytes + Arrays.stream(recoded).mapToInt(each -> each.length).sum();
    }

    List<Coding> settle(FrameReader frames) {
        List<Coding> codings = new ArrayList<>(1);
        for (int left = steps; left != 0; ) {
            Packing packing = packings[Integer.numberOfTrailingZeros(left)];
            int alike = 0;
            int widest = 0;
            for (int rest = left; rest != 0; rest &= rest - 1) {
                int step = Integer.numberOfTrailingZeros(rest);
                if (packings[step].equals(packing)) {
                    alike |= 1 << step;
                    widest = Math.max(widest, storedAs[step].ordinal());
                }
            }
            Coding coding = null;
            for (; coding == null && widest <= ValueCoding.FLOAT64.ordinal(); widest++) {
                coding = tryAs(ValueCoding.numbered(widest), packing, alike, frames);
            }
            codings.add(coding != null ? coding : asValues(alike, frames));
            left &= ~alike;
        }
        return codings;
    }

    /** For a packing under which no code is found for the cells that are +0. */
    private Coding asValues(int alike, FrameReader frames) {
        Coding coding = tryAs(ValueCoding.FLOAT64, Packing.NONE, alike, frames);
        if (coding == null) {
            throw new IllegalStateException("Every value is a float64");
        }
        return coding;
    }

    private @Nullable Coding tryAs(ValueCoding target, Packing packing, int alike, FrameReader frames) {
        int word = slots.ofSteps(alike);
        Coding form = new Coding(word, target.kind(), target.unit(), 0, packing, 0, 0, 0, 0);
        long zero = 0;
        if ((alike & withZeros) != 0 && form.isPacked()) {
            zero = form.nearestCode(0.0 - packing.offset() / packing.scale());
            if ((int) zero != 0 || Double.doubleToRawLongBits(form.value((int) (zero >> Integer.SIZE), 0)) != 0) {
                return null;
            }
        }
        least = gap = Integer.MAX_VALUE;
        greatest = Integer.MIN_VALUE;
        signLast &= ~word;
        int zeroCode = (int) (zero >> Integer.SIZE);
        for (int left = alike; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            boolean isInPlace = storedAs[step] == target && (inPlanes >>> step & 1) == 0 && takeInPlace(step, zeroCode);
            if (!isInPlace && !recode(step, form, zeroCode, frames.at(step))) {
                return null;
            }
        }
        wide |= target == ValueCoding.FLOAT64 ? word : 0;
        return new Coding(word, form.kind(), form.step(), 0, packing, least, greatest, gap, zeroCode);
    }

    private boolean takeInPlace(int step, int zero) {
        PackedCodes packed = stored[step];
        if (storedAs[step] == ValueCoding.FLOAT64 || packed.width() + packed.shift() > Integer.SIZE) {
            return false;
        }
        long base = packed.base();
        long top = packed.codeOf(packed.largest());
        if (storedAs[step] != ValueCoding.FLOAT32) {
            if (base != (int) base || top != (int) top) {
                return false;
            }
            include((int) base, (int) top, 0);
            codes.putCodes(step, slots, packed, (int) base, packed.shift(), zero);
            return true;
        }
        // Such a code is a float's magnitude and then its sign, which is the zigzag form of the code that rises.
        int low = (int) base >>> 1;
        int high = Math.clamp(top >> 1, 0, MAX_FLOAT);
        boolean hasBothSigns = packed.shift() == 0 && !packed.areAllEqual();
        if (!hasBothSigns && (base & 1) == 0) {
            include(low, high, low);
            codes.putCodes(step, slots, packed, low, Math.max(0, packed.shift() - 1), zero);
        } else {
            include(~high, hasBothSigns ? high : ~low, low);
            codes.putCodes(step, slots, packed, (int) base, packed.shift(), zero << 1 ^ zero >> 31);
            signLast |= slots.ofSteps(1 << step);
        }
        return true;
    }

    private boolean recode(int step, Coding form, int zero, FrameReader frame) {
        int count = frame.nonZeroCount();
        if (numbers.length == 0) {
            numbers = new double[CellMask.MAX_CELLS];
        }
        if (form.isPacked()) {
            frame.coding().decode(frame.codes(), count, numbers);
        } else {
            frame.nonZeros(numbers);
        }
        int half = count * Integer.BYTES;
        if (recoded[step].length < 2 * half + BlockBuffer.SPARE_BYTES) {
            recoded[step] = new byte[2 * half + BlockBuffer.SPARE_BYTES];
        }
        byte[] out = recoded[step];
        for (int rank = 0; rank < count; rank++) {
            long both = form.nearestCode(numbers[rank]);
            int code = (int) (both >> Integer.SIZE);
            if (form.kind() != Kind.DOUBLE && Double.compare(form.number(code, 0), numbers[rank]) != 0) {
                return false;
            }
            include(code, code, code ^ code >> 31);
            LittleEndian.putInt(out, rank * Integer.BYTES, code);
            LittleEndian.putInt(out, half + rank * Integer.BYTES, (int) both);
        }
        codes.putCodes(step, slots, new PackedCodes(out, 0, 0, 0, Integer.SIZE, 0), 0, 0, zero);
        lows.putCodes(step, slots, new PackedCodes(out, half, 0, 0, Integer.SIZE, 0), 0, 0, 0);
        return true;
    }

    private void include(int low, int high, int magnitude) {
        least = Math.min(least, low);
        greatest = Math.max(greatest, high);
        gap = Math.min(gap, magnitude);
    }

    /** As {@link org.trixel.piece.rows.RowSource#decode}, for the four strips from {@code first} on. */
    void decode(int line, LineLoops loops, int[] live, Sheet sheet, int first) {
        int at = line * slots.count();
        int full = loops.narrow(codes.cells, at, live, first);
        loops.unpack(codes, at, full, live, first, sheet.codes(), first * Sheet.STRIP);
        if (signLast != 0) {
            loops.unzigzag(signLast, live, first, sheet.codes());
        }
        if (wide != 0) {
            Arrays.setAll(some, strip -> live[first + strip] & wide);
            loops.unpack(lows, at, full, some, 0, sheet.lows(), first * Sheet.STRIP);
        }
    }
}
