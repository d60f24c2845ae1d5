package org.trixel.piece.codec.value;

import java.util.ArrayList;
import java.util.List;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.rows.Coding;
import org.trixel.piece.rows.Coding.Kind;
import org.trixel.piece.rows.Slots;

/**
 * The start of a block of strips, the content that piece format 5 adds for smooth fields. Each code is stored as its error
 * from the code above it, in the order in which a scan by rows wants them. {@code docs/storage-format.md} has the bytes.
 *
 * @param usesLeft whether a cell is expected to rise from the one above it as its western neighbour did
 * @param pace an index into {@link #RUN_STARTS}
 * @param shift errors are stored without so many low bits, which are 0
 * @param widths bit {@code n} is set if some run's errors take {@code n + 1} bits
 * @param codings their bounds are exact
 */
record StripHeader(
        boolean usesLeft, int pace, boolean hasZeros, boolean hasMissing, int shift, int widths, List<Coding> codings) {
    /** The slots at which a strip takes a new width even if its cells stay the same. Fewer are quicker to decode. */
    static final int[] RUN_STARTS = {1, 0x11111111, -1};

    /** An error must lie within four bytes, wherever in a slot it starts. That rules out 27, 29, 30 and 31 bits. */
    static final int LEGAL_WIDTHS = 0x8BFFFFFF;

    /** Beside width 0, so that each run names its own in four bits. */
    static final int MAX_WIDTHS = 15;

    private static final int USES_LEFT = 1;
    private static final int HAS_ZEROS = 2;
    private static final int HAS_MISSING = 4;
    private static final int PACE_SHIFT = 3;
    private static final int PACKED = 4;
    private static final Kind[] KINDS = {Kind.WHOLE, Kind.STEPPED, Kind.FLOAT};

    /** No other content begins with two zeros: a frame is never empty, even when it has differences. */
    static boolean begins(byte[] bytes, int start, int end) {
        return end - start >= 2 && bytes[start] == 0 && bytes[start + 1] == 0;
    }

    void write(Slots slots, ByteWriter out) {
        out.writeLowBytes(0, 2);
        out.writeByte((usesLeft ? USES_LEFT : 0)
                | (hasZeros ? HAS_ZEROS : 0)
                | (hasMissing ? HAS_MISSING : 0)
                | pace << PACE_SHIFT);
        out.writeByte(shift);
        out.writeInt(widths);
        out.writeByte(codings.size());
        for (Coding coding : codings) {
            out.writeLowBytes(coding.slots() & slots.ofRow(0), Math.ceilDiv(slots.steps(), Byte.SIZE));
            out.writeByte(List.of(KINDS).indexOf(coding.kind()) | (coding.isPacked() ? PACKED : 0));
            out.writeSigned(coding.least());
            out.writeVarint((long) coding.greatest() - coding.least());
            out.writeSigned(coding.zero());
            if (coding.kind() == Kind.FLOAT) {
                out.writeVarint(coding.gap());
            } else if (coding.kind() == Kind.STEPPED) {
                out.writeLong(Double.doubleToRawLongBits(coding.step()));
                out.writeLong(Double.doubleToRawLongBits(coding.origin()));
            }
            if (coding.isPacked()) {
                FrameEncoder.writePacking(coding.packing(), out);
            }
        }
    }

    static StripHeader read(Slots slots, ByteReader in) {
        in.skip(2);
        int form = in.readByte();
        int shift = in.readByte();
        int widths = in.readInt();
        Corruption.check(
                form >> PACE_SHIFT < RUN_STARTS.length
                        && shift < Integer.SIZE
                        && (widths & ~LEGAL_WIDTHS) == 0
                        && Integer.bitCount(widths) <= MAX_WIDTHS,
                "strips have an unknown form");
        List<Coding> codings = new ArrayList<>(1);
        for (int left = in.readByte(), free = slots.ofRow(0); left > 0; left--) {
            int steps = readSteps(slots, in);
            Corruption.check(steps != 0 && (steps & ~free) == 0, "strips have two codings for a step");
            free &= ~steps;
            codings.add(readCoding(slots.ofSteps(steps), in));
        }
        return new StripHeader(
                (form & USES_LEFT) != 0,
                form >> PACE_SHIFT,
                (form & HAS_ZEROS) != 0,
                (form & HAS_MISSING) != 0,
                shift,
                widths,
                codings);
    }

    /** Reads a bit for each step. */
    static int readSteps(Slots slots, ByteReader in) {
        int steps = 0;
        for (int bit = 0; bit < slots.steps(); bit += Byte.SIZE) {
            steps |= in.readByte() << bit;
        }
        Corruption.check((steps & ~slots.ofRow(0)) == 0, "strips have too many steps");
        return steps;
    }

    private static Coding readCoding(int slots, ByteReader in) {
        int flags = in.readByte();
        Corruption.check((flags & ~PACKED) < KINDS.length, "values have an unknown coding");
        Kind kind = KINDS[flags & ~PACKED];
        long least = in.readSigned();
        long greatest = least + in.readVarint();
        long zero = in.readSigned();
        int gap = kind == Kind.FLOAT ? in.readBetween(0, Integer.MAX_VALUE) : 0;
        double step = kind == Kind.STEPPED ? readDouble(in) : 1;
        double origin = kind == Kind.STEPPED ? readDouble(in) : 0;
        Packing packing = (flags & PACKED) == 0 ? Packing.NONE : new Packing(readDouble(in), readDouble(in));
        Coding coding = new Coding(slots, kind, step, origin, packing, (int) least, (int) greatest, gap, (int) zero);
        Corruption.check(
                least == coding.least()
                        && greatest == coding.greatest()
                        && zero == coding.zero()
                        && least <= greatest
                        && step > 0
                        && coding.isPacked() == ((flags & PACKED) != 0)
                        && Double.isFinite(coding.value(coding.least(), 0))
                        && Double.isFinite(coding.value(coding.greatest(), 0)),
                "strips have codes that no number has");
        return coding;
    }

    private static double readDouble(ByteReader in) {
        return Double.longBitsToDouble(in.readLong());
    }

    BlockBounds bounds() {
        BlockBounds bounds = BlockBounds.EMPTY;
        for (Coding coding : codings) {
            double one = coding.value(coding.least(), 0);
            double other = coding.value(coding.greatest(), 0);
            bounds = bounds.span(BlockBounds.around(Math.min(one, other), Math.max(one, other), false, false));
        }
        return new BlockBounds(bounds.least(), bounds.greatest(), hasMissing, hasZeros);
    }
}
