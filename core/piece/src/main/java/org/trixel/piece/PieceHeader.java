package org.trixel.piece;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;

/**
 * The parsed header of a piece, which is the directory of its patches. {@code docs/storage-format.md} describes it
 * field by field.
 *
 * @param isWhole false if patches that its reader did not need may have been left out
 * @param isUncut see {@link Piece#isUncut}
 * @param bytesHeld roughly its size in the heap; summed as it is read, since every scan of the piece asks
 */
record PieceHeader(
        List<PatchSteps> stepLists, List<PatchEntry> patches, boolean isWhole, boolean isUncut, long bytesHeld) {
    /** The magic, the version, the length of the rest, and its checksum. */
    static final int PREFIX_BYTES = 4 * Integer.BYTES;

    /** "TXPC" */
    private static final int MAGIC = 0x43505854;

    /** "txpu". No checksum covers it, so it differs from the other in every byte. */
    static final int UNCUT_MAGIC = 0x75707874;

    private static final int VERSION = 3;

    /** Some 15,000 patches. A shorter header is read whole, so that it can be kept for other jobs. */
    private static final int MAX_BYTES_READ_WHOLE = 256 << 10;

    private static final int ENTRIES_PER_CHARGE = 256;
    private static final int BYTES_PER_HEADER = 600;
    private static final int BYTES_PER_PATCH = 400;
    private static final int BYTES_PER_STEP = 100;

    static byte[] withPrefix(byte[] body) {
        ByteWriter out = new ByteWriter(PREFIX_BYTES + body.length + Long.BYTES);
        out.writeInt(MAGIC);
        out.writeInt(VERSION);
        out.writeInt(body.length);
        out.writeInt(LittleEndian.checksum(body, 0, body.length));
        out.write(body);
        return out.toByteArray();
    }

    static PieceHeader read(PieceBytes bytes, int maxBytes) {
        return read(bytes, maxBytes, _ -> true);
    }

    static PieceHeader read(PieceBytes bytes, int maxBytes, Predicate<PatchShape> isNeeded) {
        return read(bytes, maxBytes, isNeeded, (_, _) -> {});
    }

    /** Shows each patch with its steps as it is read, and keeps none of a long header's. */
    static void forEachPatch(PieceBytes bytes, BiConsumer<PatchEntry, PatchSteps> visitor) {
        read(bytes, bytes.length(), _ -> false, visitor);
    }

    /** An entry of a dozen bytes becomes one of hundreds, so they are charged as they are read. */
    private static PieceHeader read(
            PieceBytes bytes,
            int maxBytes,
            Predicate<PatchShape> isNeeded,
            BiConsumer<PatchEntry, PatchSteps> visitor) {
        Corruption.check(bytes.length() >= PREFIX_BYTES, "it is cut short");
        ByteReader prefix = new ByteReader(bytes.read(0, PREFIX_BYTES), 0, PREFIX_BYTES);
        int magic = prefix.readInt();
        Corruption.check(magic == MAGIC || magic == UNCUT_MAGIC, "it does not begin as a piece does");
        byte[] body = readBody(bytes, prefix, maxBytes);
        ByteReader in = new ByteReader(body, 0, body.length);
        long held = body.length;
        List<PatchSteps> stepLists = new ArrayList<>();
        for (int count = in.readCount(); count > 0; count--) {
            stepLists.add(PatchSteps.read(in));
            held += bytesOf(stepLists.getLast());
            chargePeriodically(stepLists.size(), held);
        }
        List<PatchEntry> patches = new ArrayList<>();
        int end = PREFIX_BYTES + body.length;
        int read = 0;
        while (in.remaining() > 0) {
            PatchEntry entry = PatchEntry.read(in, stepLists, end, bytes.length());
            end = entry.end();
            visitor.accept(entry, stepLists.get(entry.steps()));
            if (body.length <= MAX_BYTES_READ_WHOLE || isNeeded.test(entry.shape())) {
                patches.add(entry);
                held += bytesOf(entry);
            }
            chargePeriodically(++read, held);
        }
        Corruption.check(end == bytes.length(), "it is longer than its header says");
        return new PieceHeader(
                stepLists,
                patches,
                patches.size() == read,
                magic == UNCUT_MAGIC,
                BYTES_PER_HEADER + held - body.length);
    }

    private static long bytesOf(PatchSteps steps) {
        return (long) BYTES_PER_STEP * steps.entries().size();
    }

    static long bytesOf(PatchEntry entry) {
        return BYTES_PER_PATCH + (long) Integer.BYTES * entry.blockCount();
    }

    private static void chargePeriodically(int entriesRead, long bytes) {
        if (entriesRead % ENTRIES_PER_CHARGE == 0) {
            MemoryAccount.current().raiseTo(MemoryUse.HEADER, bytes);
            YieldPoint.offer();
        }
    }

    private static byte[] readBody(PieceBytes bytes, ByteReader prefix, int maxBytes) {
        int version = prefix.readInt();
        if (version != VERSION) {
            throw Corruption.found("it says it is of format %d, but this release reads format %d", version, VERSION);
        }
        int length = prefix.readInt();
        Corruption.check(length >= 0 && length <= bytes.length() - PREFIX_BYTES, "it is cut short");
        Corruption.check(length <= maxBytes, "its header is longer than a header may be");
        MemoryAccount.current().raiseTo(MemoryUse.HEADER, length);
        byte[] body = bytes.read(PREFIX_BYTES, length);
        Corruption.checkChecksum("header", prefix.readInt(), LittleEndian.checksum(body, 0, length));
        return body;
    }
}
