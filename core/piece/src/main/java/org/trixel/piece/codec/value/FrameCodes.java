package org.trixel.piece.codec.value;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Coding.Kind;
import org.trixel.piece.rows.Sheet;
import org.trixel.piece.rows.Slots;

/**
 * Gives the frames of a block one {@link Coding} for each packing, and decodes them so, for {@link FrameRows}. Each frame
 * took the first coding that fitted it, so one with few values may have a narrower coding than its field. Such a frame is
 * coded again here.
 *
 * <p>A <i>dense</i> frame has a code for every cell, and is unpacked a row at a time from where it lies. The others go
 * through a {@link CodeStream}.
 */
final class FrameCodes {
    private static final int MAX_FLOAT = Float.floatToRawIntBits(Float.MAX_VALUE);

    private final PackedCodes[] stored = new PackedCodes[Slots.MAX];
    private final ValueCoding[] storedAs = new ValueCoding[Slots.MAX];
    private final Packing[] packings = new Packing[Slots.MAX];
    private final int[] counts = new int[Slots.MAX];
    private final int[] streamStarts = new int[Slots.MAX];
    private final int[] layouts = new int[Slots.MAX * LineLoops.LAYOUT];
    private final CodeStream stream = new CodeStream();

    /** For each row, the rank that a cell in its first column would have if the row's run began there. */
    private final int[] origins = new int[BitStreams.WORDS];

    private List<Coding> codings = List.of();
    private double[] numbers = {};
    private byte[] bytes = {};
    private long[] cells = {};
    private Slots slots = Slots.of(1);

    /** Whether the cells of each row are one run. */
    private boolean hasRuns;

    /** A strip is loaded from its first column on, which may be so many codes before a frame's first. */
    private int lead;

    // Each has a bit for a step.
    private int steps;
    private int withZeros;
    private int inPlanes;
    private int signLast;
    private int toUnpack;

    private int classBits;
    private int least;
    private int greatest;
    private int gap;

    void clear(Slots slots, FrameReader frames) {
        this.slots = slots;
        bytes = frames.bytesWithRoom();
        cells = frames.cells().words();
        steps = withZeros = inPlanes = signLast = toUnpack = classBits = 0;
        stream.clear();
        hasRuns = true;
        lead = 0;
        for (int row = 0, rank = 0; row < origins.length; rank += Long.bitCount(cells[row++])) {
            origins[row] = rank - Long.numberOfTrailingZeros(cells[row]);
            lead = Math.max(lead, Long.numberOfTrailingZeros(cells[row]) % Sheet.LANES - rank);
            hasRuns &= ((cells[row] | cells[row] - 1) + 1 & cells[row]) == 0;
        }
    }

    void add(int step, FrameReader frame) {
        PackedCodes packed = frame.codes();
        counts[step] = frame.nonZeroCount();
        if (counts[step] == 0) {
            return;
        }
        stored[step] = packed;
        storedAs[step] = frame.coding();
        packings[step] = frame.packingOrNone();
        steps |= 1 << step;
        withZeros |= (frame.packing() != null && frame.hasZeros() ? 1 : 0) << step;
        inPlanes |= (frame.hasPlanes() ? 1 : 0) << step;
        boolean mayBeClasses = storedAs[step] == ValueCoding.INTEGER && frame.packing() == null && packed.areClasses();
        classBits |= mayBeClasses ? (int) packed.codeOf(packed.largest()) : BitPlanes.CLASSES;
        if (!hasRuns
                || !frame.hasOnlyNonZeros()
                || packed.width() > CodeUnpacker.MAX_NARROW_WIDTH
                || packed.start() * Byte.SIZE < lead * packed.width()) {
            streamStarts[step] = stream.add(step, slots.steps(), frame.nonZero());
        }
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
        return stream.bytesHeld() + numbers.length * Double.BYTES;
    }

    List<Coding> settle(FrameReader frames) {
        codings = new ArrayList<>(1);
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
        int zeroCode = (int) (zero >> Integer.SIZE);
        for (int left = alike; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            boolean isInPlace = storedAs[step] == target && (inPlanes >>> step & 1) == 0 && takeInPlace(step, frames);
            if (!isInPlace && !recode(step, form, frames.at(step))) {
                return null;
            }
        }
        return new Coding(word, form.kind(), form.step(), 0, packing, least, greatest, gap, zeroCode);
    }

    private boolean takeInPlace(int step, FrameReader frames) {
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
            setLayout(step, (int) base, packed.shift());
            return true;
        }
        // Such a code is a float's magnitude and then its sign, which is the zigzag form of the code that rises.
        int low = (int) base >>> 1;
        int high = Math.clamp(top >> 1, 0, MAX_FLOAT);
        boolean hasBothSigns = packed.shift() == 0 && !packed.areAllEqual();
        if (!hasBothSigns && (base & 1) == 0) {
            include(low, high, low == 0 ? leastMagnitude(step) : low);
            setLayout(step, low, Math.max(0, packed.shift() - 1));
        } else {
            include(~high, hasBothSigns ? high : ~low, low == 0 ? leastMagnitude(step) : low);
            addToStream(step, frames);
            setLayout(step, (int) base, packed.shift());
            signLast |= 1 << step;
        }
        return true;
    }

    /** Of a frame of floats, apart from its zeros. */
    private int leastMagnitude(int step) {
        int below = Integer.MAX_VALUE - 1;
        for (int rank = 0; rank < counts[step]; rank++) {
            below = Math.min(below, ((int) stored[step].get(rank) >>> 1) - 1 & Integer.MAX_VALUE);
        }
        return below + 1;
    }

    private void setLayout(int step, int base, int shift) {
        LineLoops.setLayout(layouts, step, stored[step].start(), stored[step].width(), shift, base);
        toUnpack |= stream.cells.steps() & 1 << step;
    }

    private void addToStream(int step, FrameReader frames) {
        if ((stream.cells.steps() >>> step & 1) == 0) {
            streamStarts[step] = stream.add(step, slots.steps(), frames.at(step).nonZero());
        }
    }

    private boolean recode(int step, Coding form, FrameReader frame) {
        if (numbers.length == 0) {
            numbers = new double[CellMask.MAX_CELLS];
        }
        if (form.isPacked()) {
            frame.coding().decode(frame.codes(), counts[step], numbers);
        } else {
            frame.nonZeros(numbers);
        }
        addToStream(step, frame);
        toUnpack &= ~(1 << step);
        for (int rank = 0, at = streamStarts[step]; rank < counts[step]; rank++, at++) {
            long both = form.nearestCode(numbers[rank]);
            int code = (int) (both >> Integer.SIZE);
            if (form.kind() == Kind.DOUBLE) {
                stream.lows()[at] = (int) both;
            } else if (Double.compare(form.number(code, 0), numbers[rank]) != 0) {
                return false;
            }
            include(code, code, numbers[rank] == 0 ? Integer.MAX_VALUE : code ^ code >> 31);
            stream.codes[at] = code;
        }
        return true;
    }

    private void include(int low, int high, int magnitude) {
        least = Math.min(least, low);
        greatest = Math.max(greatest, high);
        gap = Math.min(gap, magnitude);
    }

    /** As {@link org.trixel.piece.rows.RowSource#decode}, for the four strips from {@code first} on. */
    void decode(int line, LineLoops loops, int[] live, Sheet sheet, int first) {
        for (; toUnpack != 0; toUnpack &= toUnpack - 1) {
            int step = Integer.numberOfTrailingZeros(toUnpack);
            loops.unpack(bytes, layouts, step, signLast >>> step & 1, counts[step], stream.codes, streamStarts[step]);
        }
        int streamed = stream.cells.steps();
        if (streamed != steps) {
            decodeDense(line, loops, steps & ~streamed, live, sheet.codes(), first);
        }
        if (streamed != 0) {
            decodeStream(line * slots.count(), loops, slots.ofSteps(streamed), live, sheet, first);
        }
    }

    private void decodeDense(int line, LineLoops loops, int dense, int[] live, int[] sheet, int first) {
        int asked = live[first] | live[first + 1] | live[first + 2] | live[first + 3];
        for (int row = line * slots.fold(), slot = 0; slot < slots.count(); row++, slot += slots.steps()) {
            int some = asked >>> slot & dense;
            if (some != 0 && cells[row] != 0) {
                loops.unpackRun(
                        bytes,
                        layouts,
                        some,
                        cells[row],
                        origins[row],
                        sheet,
                        first * Sheet.STRIP + slot * Sheet.LANES);
            }
        }
    }

    private void decodeStream(int at, LineLoops loops, int streamed, int[] live, Sheet sheet, int first) {
        loops.narrow(stream.cells.rows(), at, ~streamed, live, first);
        for (int index = 0; index < codings.size(); index++) {
            Coding coding = codings.get(index);
            int some = coding.slots() & streamed;
            loops.place(stream, stream.codes, at, some, coding.zero(), live, first, sheet.codes());
            if (coding.kind() == Kind.DOUBLE) {
                loops.place(stream, stream.lows(), at, some, 0, live, first, sheet.lows());
            }
        }
    }
}
