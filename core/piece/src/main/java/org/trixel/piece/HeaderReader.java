package org.trixel.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.PieceFormat;

/**
 * Reads and verifies one {@link PieceHeader}, of either format. An entry of a few bytes becomes one of hundreds, so they
 * are charged to the current {@link MemoryAccount} as they are read.
 */
final class HeaderReader {
    /** Some thousands of patches. A shorter directory is read whole, so that it can be kept for other jobs. */
    private static final int MAX_BYTES_READ_WHOLE = 64 << 10;

    /** Its header also has the length of every block. */
    private static final int MAX_BYTES_OF_FORMAT_3_READ_WHOLE = 256 << 10;

    /** The least that an entry takes in format 3. One that shares its shape takes less, but as much heap. */
    private static final int RECTANGLE_BYTES = 11;

    private static final int POINTS_BYTES = 39;

    private static final int ENTRIES_PER_CHARGE = 256;
    private static final int BYTES_PER_HEADER = 600;
    private static final int BYTES_PER_STEP = 100;

    /** Its place in a page, and the objects around it. */
    private static final int BYTES_PER_INDEX = 56;

    private static final String TOO_LONG = "its header is longer than a header may be";

    private final PieceBytes bytes;
    private final int maxBytes;
    private final Predicate<PatchBox> isNeeded;
    private final @Nullable BiConsumer<PatchEntry, PatchSteps> visitor;
    private final List<PatchSteps> stepLists = new ArrayList<>();
    private final List<PatchEntry> patches = new ArrayList<>();
    private byte[] head = {};
    private boolean isLong;
    private boolean isWhole = true;
    private int bodyLength;
    private int pageBytesRead;
    private long entryBytes;
    private int entriesRead;
    private long held;

    /** @param visitor if there is one, it takes the patches, and the header does not */
    HeaderReader(
            PieceBytes bytes,
            int maxBytes,
            Predicate<PatchBox> isNeeded,
            @Nullable BiConsumer<PatchEntry, PatchSteps> visitor) {
        this.bytes = bytes;
        this.maxBytes = maxBytes;
        this.isNeeded = isNeeded;
        this.visitor = visitor;
    }

    PieceHeader read() {
        Corruption.check(bytes.length() >= PieceHeader.PREFIX_BYTES, "it is cut short");
        head = bytes.read(0, Math.min(Piece.HEAD_BYTES, bytes.length()));
        ByteReader prefix = new ByteReader(head, 0, PieceHeader.PREFIX_BYTES);
        int magic = prefix.readInt();
        Corruption.check(
                magic == PieceHeader.MAGIC || magic == PieceHeader.UNCUT_MAGIC, "it does not begin as a piece does");
        PieceFormat format = PieceFormat.numbered(prefix.readInt());
        ByteReader in = readBody(prefix);
        for (int count = in.readCount(); count > 0; count--) {
            stepLists.add(PatchSteps.read(in));
            hold((long) BYTES_PER_STEP * stepLists.getLast().entries().size());
        }
        int end = PieceHeader.PREFIX_BYTES + bodyLength;
        switch (format) {
            case V3 -> {
                isLong = bodyLength > MAX_BYTES_OF_FORMAT_3_READ_WHOLE;
                LayoutByPatch.read(in, stepLists, end, bytes.length(), this::add);
            }
            case V4, V5 -> readPages(in, end);
        }
        return new PieceHeader(
                stepLists,
                patches,
                isWhole,
                magic == PieceHeader.UNCUT_MAGIC,
                format == PieceFormat.V5,
                end + pageBytesRead,
                BYTES_PER_HEADER + held);
    }

    private ByteReader readBody(ByteReader prefix) {
        bodyLength = prefix.readInt();
        checkLength(bodyLength);
        MemoryAccount.current().raiseTo(MemoryUse.HEADER, bodyLength);
        byte[] body = read(PieceHeader.PREFIX_BYTES, bodyLength);
        Corruption.checkChecksum("header", prefix.readInt(), LittleEndian.checksum(body, 0, bodyLength));
        return new ByteReader(body, 0, bodyLength);
    }

    private byte[] read(int offset, int length) {
        return offset + length <= head.length
                ? Arrays.copyOfRange(head, offset, offset + length)
                : bytes.read(offset, length);
    }

    private void checkLength(long length) {
        Corruption.check(length >= 0 && length <= bytes.length() - PieceHeader.PREFIX_BYTES, "it is cut short");
        Corruption.check(length <= maxBytes, TOO_LONG);
    }

    private void readPages(ByteReader in, int firstStart) {
        int pieceLength = in.readInt();
        Corruption.check(pieceLength <= bytes.length(), "it is cut short");
        Corruption.check(pieceLength == bytes.length(), "it is longer than its header says");
        List<DirectoryPage.Summary> pages = new ArrayList<>();
        long length = 0;
        while (in.remaining() > 0) {
            pages.add(DirectoryPage.Summary.read(in, pieceLength));
            length += pages.getLast().length();
            checkLength(bodyLength + length);
        }
        isLong = length > MAX_BYTES_READ_WHOLE;
        int start = firstStart;
        for (DirectoryPage.Summary page : pages) {
            if (isLong && !page.hasPoints() && !isNeeded.test(page.box())) {
                isWhole = false;
            } else {
                pageBytesRead += page.length();
                held += visitor == null ? (long) BYTES_PER_INDEX * page.blockCount() : 0;
                DirectoryPage.read(page, read(start, page.length()), stepLists, pieceLength)
                        .forEach(this::add);
            }
            start += page.length();
        }
    }

    private void add(PatchEntry entry) {
        entryBytes += entry.shape() instanceof GridShape ? RECTANGLE_BYTES : POINTS_BYTES;
        Corruption.check(entryBytes <= maxBytes, TOO_LONG);
        if (visitor != null) {
            visitor.accept(entry, stepLists.get(entry.steps()));
            hold(0);
        } else if (isLong && entry.shape() instanceof GridShape grid && !isNeeded.test(grid.box())) {
            isWhole = false;
            hold(0);
        } else {
            patches.add(entry);
            hold(PieceHeader.bytesOf(entry));
        }
    }

    private void hold(long heapBytes) {
        held += heapBytes;
        if (++entriesRead % ENTRIES_PER_CHARGE == 0) {
            MemoryAccount.current().raiseTo(MemoryUse.HEADER, bodyLength + held);
            YieldPoint.offer();
        }
    }
}
