package org.trixel.piece.cut;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * An append-only sequence of checksummed records. The first stay on the heap, and the rest go to a file in the
 * {@link ScratchSpace}. The file is never synced, so one that is read back soon seldom reaches the disk. Several threads
 * may read at once, but none while one appends.
 */
public final class Spool implements AutoCloseable {
    /** What a record takes beyond its content. */
    public static final int TRAILER_BYTES = Integer.BYTES;

    private static final int PAGE_BYTES = 64 << 10;

    private final ScratchSpace scratch;
    private final long heapBytes;
    private final List<byte[]> heapPages = new ArrayList<>();
    private byte[] lastPage = new byte[PAGE_BYTES];
    private @Nullable FileChannel file;
    private long maxFileBytes = -1;
    private long size;

    /** @param heapBytes how much stays on the heap; all does, if the scratch space has no room */
    public Spool(ScratchSpace scratch, long heapBytes) {
        this.scratch = scratch;
        this.heapBytes = heapBytes;
    }

    /** Where the next record will start. */
    public long size() {
        return size;
    }

    /** Whether so many bytes in all would fit in the heap's part and the file. */
    public boolean canHold(long bytes) {
        return bytes <= heapBytes || bytes - heapBytes <= maxFileBytes();
    }

    public void append(byte[] content, int length) {
        copyIn(content, length);
        copyIn(
                ByteBuffer.allocate(TRAILER_BYTES)
                        .putInt(checksum(content, length))
                        .array(),
                TRAILER_BYTES);
    }

    /** Returns the record that lies between two values of {@link #size}, with its trailer. */
    public byte[] read(long start, long end) {
        byte[] record = new byte[Math.toIntExact(end - start)];
        long fileStart = (long) heapPages.size() * PAGE_BYTES;
        long fileEnd = size - size % PAGE_BYTES;
        for (long at = start; at < end; ) {
            int length = (int) Math.min(end - at, PAGE_BYTES - at % PAGE_BYTES);
            if (at >= fileStart && at < fileEnd) {
                readFile(ByteBuffer.wrap(record, (int) (at - start), length), at - fileStart);
            } else {
                byte[] page = at < fileStart ? heapPages.get((int) (at / PAGE_BYTES)) : lastPage;
                System.arraycopy(page, (int) (at % PAGE_BYTES), record, (int) (at - start), length);
            }
            at += length;
        }
        int length = record.length - TRAILER_BYTES;
        if (ByteBuffer.wrap(record).getInt(length) != checksum(record, length)) {
            throw failure(new IOException("it gave back other bytes than were written"));
        }
        return record;
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException _) {
            // Nothing in it is needed any more.
        }
    }

    private long maxFileBytes() {
        if (maxFileBytes < 0) {
            maxFileBytes = scratch.maxFileBytes();
        }
        return maxFileBytes;
    }

    private void copyIn(byte[] bytes, int length) {
        for (int from = 0; from < length; ) {
            int count = (int) Math.min(length - from, PAGE_BYTES - size % PAGE_BYTES);
            System.arraycopy(bytes, from, lastPage, (int) (size % PAGE_BYTES), count);
            from += count;
            size += count;
            if (size % PAGE_BYTES != 0) {
                continue;
            }
            if (size <= heapBytes || maxFileBytes() == 0) {
                heapPages.add(lastPage);
                lastPage = new byte[PAGE_BYTES];
            } else {
                writeFile(ByteBuffer.wrap(lastPage));
            }
        }
    }

    private void writeFile(ByteBuffer page) {
        try {
            if (file == null) {
                file = scratch.newFile();
            }
            while (page.hasRemaining()) {
                file.write(page);
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private void readFile(ByteBuffer into, long position) {
        try {
            for (long at = position - into.position(); into.hasRemaining(); ) {
                if (file == null || file.read(into, at + into.position()) < 0) {
                    throw new EOFException("it gave back less than was written");
                }
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private static int checksum(byte[] content, int length) {
        CRC32C crc = new CRC32C();
        crc.update(content, 0, length);
        return (int) crc.getValue();
    }

    /** The code makes a client try another node. */
    private static TrixelException failure(IOException cause) {
        TrixelException.throwIfInterrupted();
        return new TrixelException(
                        ErrorCode.NODE_UNREACHABLE,
                        "The disk of the node that cuts the cells has failed: %s. Nothing was ingested. Repeat the"
                                + " ingest at another node, and tell the operator.",
                        cause.getMessage())
                .causedBy(cause);
    }
}
