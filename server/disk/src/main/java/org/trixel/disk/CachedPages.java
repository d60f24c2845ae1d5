package org.trixel.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Range;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.trixel.model.file.DurableFiles;

/**
 * Makes the page cache agree with the disk on the end of one file. A killed process leaves bytes that are not synced yet.
 * And after a failed sync, in any process, Linux shows bytes that the disk lacks, and no later sync writes them. So the cached
 * ones are written again, and then evicted, in case that did not help. Evicting alone is safe too, but ext4 may then give
 * errors for them until it is mounted again.
 */
record CachedPages(Path file, long from, long length, DiskCalls calls) {
    private static final int BYTES_PER_WRITE = 256 << 10;

    /** The file must not be mapped. */
    void settle() throws IOException {
        // A file system that copies on write needs room for it.
        if (calls.call(
                "read", 0, () -> Files.isWritable(file) && file.toFile().getUsableSpace() > 2 * (length - from))) {
            try {
                writeAgain();
            } catch (IOException e) {
                if (!WriteRefusals.isReadOnly(e) && !WriteRefusals.isForQuota(e)) {
                    throw e;
                }
            }
        }
        calls.run("sync", length - from, () -> DurableFiles.sync(file));
        calls.run("read", 0, () -> NativeFile.evict(file));
    }

    private void writeAgain() throws IOException {
        try (FileChannel channel = calls.call("write", 0, () -> FileChannel.open(file, READ, WRITE));
                Arena arena = Arena.ofConfined()) {
            long end = Math.min(length, calls.call("read", 0, channel::size));
            var mapped = calls.call("read", 0, () -> channel.map(FileChannel.MapMode.READ_ONLY, 0, end, arena));
            ByteBuffer buffer = ByteBuffer.allocate(BYTES_PER_WRITE);
            for (var run : NativeFile.cachedRuns(mapped)
                    .subRangeSet(Range.closedOpen(Math.min(from, end), end))
                    .asRanges()) {
                for (long at = run.lowerEndpoint(); at < run.upperEndpoint(); ) {
                    at += copy(channel, at, buffer.clear().limit((int)
                            Math.min(BYTES_PER_WRITE, run.upperEndpoint() - at)));
                }
            }
            calls.run("sync", length - from, () -> channel.force(false));
        }
    }

    private int copy(FileChannel channel, long at, ByteBuffer buffer) throws IOException {
        if (calls.call("read", buffer.remaining(), () -> channel.read(buffer, at)) < 0) {
            throw new EOFException(file + " was cut short");
        }
        return calls.call("write", buffer.position(), () -> channel.write(buffer.flip(), at));
    }
}
