package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.bitmap.BitPlanes;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.BitmapCodec;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.FrameBitmaps;

/**
 * Lays out the bytes of a frame for {@link FrameEncoder} and {@link FrameSlicer}: the flags, the two bitmaps, and the
 * values that the caller writes. It stores the values as {@link BitPlanes} instead if that is shorter. Not thread-safe.
 */
final class FrameWriter {
    private final ByteWriter out = new ByteWriter(256);
    private final ByteWriter planes = new ByteWriter(0);
    private final long[] byRank = new long[BitStreams.WORDS];
    private final long[] plane = new long[BitStreams.WORDS];
    private final long[] nonZero = new long[BitStreams.WORDS];
    private final long[] scratch = new long[BitStreams.WORDS];
    private CellMask cells = CellMask.first(CellMask.MAX_CELLS);
    private int missingForm;
    private int nonZeroForm;
    private int nonZeroStart;
    private int valuesStart;

    /**
     * Takes streams of {@link BitStreams}, one for each cell. Returns where the non-zero values are to be written, if
     * any.
     */
    ByteWriter begin(long[] missing, long[] nonZero, CellMask cells) {
        int words = BitmapCodec.words(cells.count());
        System.arraycopy(nonZero, 0, this.nonZero, 0, words);
        Arrays.fill(this.nonZero, words, BitStreams.WORDS, 0);
        this.cells = cells;
        out.clear();
        out.writeByte(0);
        missingForm = BitmapCodec.write(missing, cells, scratch, out);
        nonZeroStart = out.size();
        nonZeroForm = BitmapCodec.write(nonZero, cells, scratch, out);
        valuesStart = out.size();
        return out;
    }

    /** @param flags those that describe the values */
    byte[] end(int flags) {
        boolean areWhole = flags == ValueCoding.INTEGER.ordinal() << FrameEncoder.CODING_SHIFT;
        int planeCount = areWhole && nonZeroForm != BitmapCodec.EMPTY ? writePlanes() : 0;
        if (planeCount == 0 || planes.size() >= out.size() - nonZeroStart) {
            out.array()[0] = (byte) (missingForm | nonZeroForm << FrameBitmaps.NON_ZERO_SHIFT | flags);
            return out.toByteArray();
        }
        byte[] frame = Arrays.copyOf(out.array(), nonZeroStart + planes.size());
        frame[0] = (byte) (missingForm | planeCount << FrameEncoder.CODING_SHIFT);
        System.arraycopy(planes.array(), 0, frame, nonZeroStart, planes.size());
        return frame;
    }

    /** Returns how many it wrote, which is none unless all the values are classes. */
    private int writePlanes() {
        int count = BitStreams.count(nonZero);
        int end = out.claim(0);
        PackedCodes codes = PackedCodes.read(new ByteReader(out.array(), valuesStart, end), count);
        if (!codes.areClasses()) {
            return 0;
        }
        int planeCount = Long.SIZE - Long.numberOfLeadingZeros(codes.codeOf(codes.largest()));
        int forms = 0;
        planes.clear();
        planes.writeByte(0);
        for (int bit = 0; bit < planeCount; bit++) {
            findPlane(codes, count, bit);
            forms |= BitmapCodec.write(plane, cells, scratch, planes) << BitmapCodec.FORM_BITS * bit;
        }
        planes.array()[0] = (byte) forms;
        return planeCount;
    }

    private void findPlane(PackedCodes codes, int count, int bit) {
        codes.findPlane(bit, count, byRank);
        BitStreams.deposit(byRank, nonZero, plane);
    }
}
