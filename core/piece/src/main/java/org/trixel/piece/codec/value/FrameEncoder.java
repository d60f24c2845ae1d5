package org.trixel.piece.codec.value;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.bitmap.BitmapCodec;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.FrameBitmaps;

/**
 * Encodes values without loss during an ingest. A <i>frame</i> is one layer of one patch at one step: a bitmap of the
 * missing cells, a bitmap of the non-zero cells, and the non-zero values as {@link PackedCodes}. The frames of a
 * patch's steps are then joined into a block, which {@link FrameReader} reads. It holds scratch space, so each thread
 * needs its own.
 */
public final class FrameEncoder {
    /** What a frame can take beyond {@link #MAX_BYTES_PER_CELL} for each cell. */
    public static final int MAX_OVERHEAD_BYTES = 48;

    public static final double MAX_BYTES_PER_CELL = Double.BYTES + 0.25;

    static final int CODING_SHIFT = FrameBitmaps.CODING_SHIFT;
    static final int PACKED_FLAG = 1 << 7;

    /** Decompressing planes costs several times as much as all else that a scan does with them. */
    private static final double WORTHWHILE_SHARE_OF_PLANES = 0.5;

    /** In bytes for each frame. Less does not pay for the tables that every decompression builds. */
    private static final int MIN_SAVING = 24;

    private static final int MIN_REPEAT = 256;

    /** Shorter frames cost more to keep track of than to copy. */
    private static final int MIN_PART = 2 << 10;

    /** Blocks are put together in these, which stay in the processor's cache. There is one for each busy thread. */
    private static final Queue<ByteWriter> CONTENTS = new ConcurrentLinkedQueue<>();

    private static final int[] IN_ORDER = IntStream.range(0, CellMask.MAX_CELLS).toArray();

    private double[] numbers = new double[0];
    private long[] codes = new long[0];
    private final FloatEncoder floatEncoder;
    private final IntegerEncoder integerEncoder;
    private final long[] missing;
    private final long[] nonZero;
    private final FrameWriter writer = new FrameWriter();

    public FrameEncoder(int maxCells) {
        missing = new long[BitmapCodec.words(maxCells)];
        nonZero = new long[BitmapCodec.words(maxCells)];
        floatEncoder = new FloatEncoder(maxCells, missing, nonZero);
        integerEncoder = new IntegerEncoder(maxCells, missing, nonZero);
    }

    /** Encodes a value for each cell. */
    public byte[] encode(float[] values, CellMask cells) {
        return encode(values, Packing.NONE, cells);
    }

    /** Encodes a stored number for each cell. */
    public byte[] encode(float[] stored, Packing packing, CellMask cells) {
        int count = cells.count();
        if (packing.equals(Packing.NONE) && floatEncoder.classify(stored, count)) {
            return writer.end(floatEncoder.writeNonZeros(writer.begin(missing, nonZero, cells)));
        }
        if (integerEncoder.classify(stored, count, packing)) {
            return writer.end(integerEncoder.writeNonZeros(writer.begin(missing, nonZero, cells)));
        }
        return encode(new LayerValues.Floats(stored, packing), IN_ORDER, cells);
    }

    /** Encodes any values, at an index for each cell. Floats get the same bytes either way. */
    public byte[] encode(LayerValues values, int[] indexes, CellMask cells) {
        int count = cells.count();
        if (numbers.length < count) {
            numbers = new double[missing.length * Long.SIZE];
            codes = new long[numbers.length];
        }
        gather(values, indexes, count);
        int nonZeros = classify(values.packing(), count);
        ByteWriter out = writer.begin(missing, nonZero, cells);
        return writer.end(nonZeros == 0 ? 0 : writeNonZeros(values.packing(), nonZeros, out));
    }

    /** Joins the frames of successive steps into a {@link ChecksummedBlock}, which {@link FrameReader} reads. */
    public static byte[] toBlock(List<byte[]> frames) {
        return toBlockParts(frames).join();
    }

    /** Likewise, but long frames that would not compress become parts of the block as they are. */
    public static BlockParts toBlockParts(List<byte[]> frames) {
        ByteWriter content = Objects.requireNonNullElseGet(CONTENTS.poll(), () -> new ByteWriter(256));
        content.clear();
        frames.forEach(frame -> content.writeVarint(frame.length));
        double share = worthwhileShare(frames, content.size());
        boolean maySample = !hasRepeats(frames);
        byte[] middle = frames.get(frames.size() / 2);
        BlockParts block;
        if (middle.length >= MIN_PART && maySample && ChecksummedBlock.isNoise(middle, middle.length, share)) {
            block = ChecksummedBlock.encodeUncompressed(content.toByteArray(), frames);
        } else {
            frames.forEach(content::write);
            block = BlockParts.of(
                    share > 0
                            ? ChecksummedBlock.encode(content, share, maySample)
                            : ChecksummedBlock.encodeUncompressed(content));
        }
        CONTENTS.add(content);
        return block;
    }

    private static double worthwhileShare(List<byte[]> frames, int headBytes) {
        int size = headBytes;
        int inPlanes = 0;
        for (byte[] frame : frames) {
            size += frame.length;
            inPlanes += FrameBitmaps.planesIn(frame[0] & 0xFF) > 0 ? frame.length : 0;
        }
        double share = 2 * inPlanes > size ? WORTHWHILE_SHARE_OF_PLANES : ChecksummedBlock.WORTHWHILE_SHARE;
        return Math.min(share, 1 - (double) MIN_SAVING * frames.size() / size);
    }

    /** A sample would not show that whole frames repeat. */
    private static boolean hasRepeats(List<byte[]> frames) {
        for (int step = 1; step < frames.size(); step++) {
            if (frames.get(step).length >= MIN_REPEAT && Arrays.equals(frames.get(step), frames.get(step - 1))) {
                return true;
            }
        }
        return false;
    }

    private void gather(LayerValues values, int[] indexes, int count) {
        switch (values) {
            case LayerValues.Floats floats -> {
                float[] stored = floats.stored();
                for (int i = 0; i < count; i++) {
                    numbers[i] = stored[indexes[i]];
                }
            }
            case LayerValues.Doubles doubles -> {
                double[] stored = doubles.stored();
                for (int i = 0; i < count; i++) {
                    numbers[i] = stored[indexes[i]];
                }
            }
        }
    }

    /** Fills the bitmaps and moves the non-zero numbers to the front. It has no branch for the data to mispredict. */
    private int classify(Packing packing, int count) {
        double scale = packing.scale();
        double offset = packing.offset();
        int nonZeros = 0;
        for (int first = 0; first < count; first += Long.SIZE) {
            long missingBits = 0;
            long nonZeroBits = 0;
            for (int cell = first, end = Math.min(count, first + Long.SIZE); cell < end; cell++) {
                double stored = numbers[cell];
                long bits = Double.doubleToRawLongBits(stored * scale + offset);
                long isMissing = ((bits >>> 52 & 0x7FF) + 1) >>> 11;
                long isNonZero = ((bits | -bits) >>> 63) - isMissing;
                missingBits |= isMissing << cell;
                nonZeroBits |= isNonZero << cell;
                numbers[nonZeros] = stored;
                nonZeros += (int) isNonZero;
            }
            missing[first / Long.SIZE] = missingBits;
            nonZero[first / Long.SIZE] = nonZeroBits;
        }
        return nonZeros;
    }

    /** Returns the flags that describe what it wrote. */
    private int writeNonZeros(Packing packing, int count, ByteWriter out) {
        int flags = ValueCoding.encode(numbers, count, codes).ordinal() << CODING_SHIFT;
        if (!packing.equals(Packing.NONE)) {
            flags |= writePacking(packing, out);
        }
        PackedCodes.write(codes, count, out);
        return flags;
    }

    /** Returns the flag that says it is there. */
    static int writePacking(Packing packing, ByteWriter out) {
        out.writeLong(Double.doubleToRawLongBits(packing.scale()));
        out.writeLong(Double.doubleToRawLongBits(packing.offset()));
        return PACKED_FLAG;
    }
}
