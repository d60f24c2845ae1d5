package org.trixel.piece.codec.value;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * Encodes a block again with {@link Differences}, if that saves enough to pay for expanding it at every scan.
 */
final class DifferenceEncoder {
    /** Of the bytes without differences. What it costs and gains: journal/decisions/differences.md. */
    private static final double WORTHWHILE_SHARE = 0.9;

    /** A shorter frame cannot save the bytes that differences begin with. */
    private static final int MIN_CELLS = 16;

    /** There is one for each busy thread. */
    private static final Queue<DifferenceEncoder> IDLE = new ConcurrentLinkedQueue<>();

    private final DifferenceWriter writer = new DifferenceWriter();
    private final int[] numbers = new int[CellMask.MAX_CELLS];
    private final float[] floats = new float[CellMask.MAX_CELLS + Long.SIZE];
    private final ByteWriter head = new ByteWriter(256);
    private final ByteWriter differences = new ByteWriter(256);
    private final ByteWriter body = new ByteWriter(256);
    private final ByteWriter content = new ByteWriter(256);
    private @Nullable Quantiser quantiser;

    /**
     * @param stored reads those frames
     * @param length that of the best block without differences
     */
    static Optional<BlockParts> ifShorter(List<byte[]> frames, FrameReader stored, int length) {
        DifferenceEncoder encoder = Objects.requireNonNullElseGet(IDLE.poll(), DifferenceEncoder::new);
        Optional<BlockParts> block = encoder.encode(frames, stored, length);
        IDLE.add(encoder);
        return block;
    }

    private Optional<BlockParts> encode(List<byte[]> frames, FrameReader stored, int length) {
        // The longest frame chooses the predictor, and spares the others if neither is of use.
        int sample = 0;
        for (int frame = 0; frame < frames.size(); frame++) {
            sample = frames.get(frame).length > frames.get(sample).length ? frame : sample;
        }
        findNumbers(stored.at(sample));
        int alongRows = trySize(stored, frames.get(sample), false);
        int withAbove = trySize(stored, frames.get(sample), true);
        if (Math.min(alongRows, withAbove) > (1 + WORTHWHILE_SHARE) / 2 * frames.get(sample).length) {
            return Optional.empty();
        }
        body.clear();
        content.clear();
        content.writeByte(DifferencedBlock.MARK);
        for (int frame = 0; frame < frames.size(); frame++) {
            if (frames.size() > 1) {
                findNumbers(stored.at(frame));
            }
            content.writeVarint(write(stored, frames.get(frame), withAbove <= alongRows));
        }
        content.write(body.array(), body.size());
        byte[] block = ChecksummedBlock.encode(content, ChecksummedBlock.WORTHWHILE_SHARE, /* maySample= */ true);
        return block.length < WORTHWHILE_SHARE * length ? Optional.of(BlockParts.of(block)) : Optional.empty();
    }

    private int trySize(FrameReader frame, byte[] plain, boolean usesRowAbove) {
        body.clear();
        write(frame, plain, usesRowAbove);
        return body.size();
    }

    /** Adds a frame, whose numbers have been found, to the body: with differences if they are shorter. Returns the length that it expands to. */
    private int write(FrameReader frame, byte[] plain, boolean usesRowAbove) {
        if (suits(frame)) {
            PackedCodes codes = frame.codes();
            int size = Math.ceilDiv(codes.width(), Byte.SIZE);
            // Vector loops need every code to fit an int.
            int lift = Math.max(0, size * Byte.SIZE + codes.shift() - Integer.SIZE);
            head.clear();
            head.write(plain, frame.lengthBeforeCodes());
            PackedCodes.writeHeader(
                    size * Byte.SIZE, codes.shift() - lift, codes.largest() << lift, codes.base(), head);
            differences.clear();
            writer.write(numbers, frame.nonZero(), usesRowAbove, quantiser, differences);
            if (head.size() + differences.size() + 3 < plain.length) {
                body.writeVarint(head.size());
                body.write(head.array(), head.size());
                body.writeByte(quantiser == null ? lift : 0);
                body.writeVarint(differences.size());
                body.write(differences.array(), differences.size());
                return head.size() + size * frame.nonZeroCount();
            }
        }
        body.writeVarint(plain.length);
        body.write(plain);
        return plain.length;
    }

    private static boolean suits(FrameReader frame) {
        PackedCodes codes = frame.hasPlanes() ? PackedCodes.NONE : frame.codes();
        return codes.width() > 0 && codes.width() + codes.shift() <= Integer.SIZE && frame.nonZeroCount() >= MIN_CELLS;
    }

    /** They are the multiples of a step if the frame has one, and otherwise its offsets. */
    private void findNumbers(FrameReader frame) {
        quantiser = null;
        if (!suits(frame)) {
            return;
        }
        PackedCodes codes = frame.codes();
        int count = frame.nonZeroCount();
        if (frame.coding() == ValueCoding.FLOAT32) {
            frame.floats(floats, 0);
            quantiser = Quantiser.find(floats, count, codes.largest() / 2, numbers);
        }
        for (int i = 0; quantiser == null && i < count; i++) {
            numbers[i] = (int) (codes.get(i) - codes.base() >>> codes.shift());
        }
    }
}
