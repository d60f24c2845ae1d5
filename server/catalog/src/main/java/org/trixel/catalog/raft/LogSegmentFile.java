package org.trixel.catalog.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * One file of Ratis's log: a header, then each entry with its length and CRC32C, then perhaps zeros. Ratis's own reader does
 * not tell a failed read from damage, and its listing deletes an open segment whose length it fails to learn.
 *
 * @param first the index of its first entry, by the file's name
 * @param last likewise; {@link #OPEN} for a segment to which Ratis appends
 */
record LogSegmentFile(Path path, long first, long last) {
    private static final long OPEN = Long.MAX_VALUE;
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d+)|(\\d+)-(\\d+))");
    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
    private static final int BYTES_PER_WRITE = 256 << 10;

    /**
     * What a reading found.
     *
     * @param next the index after the last whole entry
     * @param length the bytes up to there
     * @param hasDebris whether anything but zeros stands where the next entry should
     */
    record Extent(LogSegmentFile file, long next, int length, boolean hasDebris) {
        boolean isEmpty() {
            return next == file.first();
        }
    }

    /** In the log's order, by their names alone. */
    static List<LogSegmentFile> in(Path folder) throws IOException {
        List<LogSegmentFile> segments = new ArrayList<>();
        for (Path path : FileStatus.list(folder)) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                segments.add(
                        name.group(1) != null
                                ? new LogSegmentFile(path, Long.parseLong(name.group(1)), OPEN)
                                : new LogSegmentFile(
                                        path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
            }
        }
        segments.sort(Comparator.comparingLong(LogSegmentFile::first).thenComparingLong(LogSegmentFile::last));
        return segments;
    }

    boolean isOpen() {
        return last == OPEN;
    }

    /**
     * Visits the entries as far as they are whole.
     *
     * @throws IOException only if the disk fails, never for what the file holds
     */
    Extent read(Consumer<LogEntryProto> visitor) throws IOException {
        return parse(Files.readAllBytes(path), visitor);
    }

    private Extent parse(byte[] bytes, Consumer<LogEntryProto> visitor) throws IOException {
        int mismatch = Arrays.mismatch(bytes, HEADER);
        int length = mismatch < 0 ? HEADER.length : mismatch;
        long next = first;
        try {
            while (length >= HEADER.length && next <= last && length < bytes.length && bytes[length] != 0) {
                CodedInputStream in = CodedInputStream.newInstance(bytes, length, bytes.length - length);
                byte[] message = in.readByteArray();
                int checksum = Hashing.crc32c()
                        .hashBytes(bytes, length, in.getTotalBytesRead())
                        .asInt();
                if (checksum != Integer.reverseBytes(in.readFixed32())) {
                    break;
                }
                LogEntryProto entry = LogEntryProto.parseFrom(message);
                if (entry.getIndex() != next) {
                    break;
                }
                visitor.accept(entry);
                length += in.getTotalBytesRead();
                next++;
            }
        } catch (InvalidProtocolBufferException _) {
            // The rest is debris.
        }
        boolean hasDebris =
                next <= last && IntStream.range(length, bytes.length).anyMatch(at -> bytes[at] != 0);
        return new Extent(this, next, length, hasDebris);
    }

    /**
     * Makes this a closed segment of just its whole entries, all on the disk. They are written again, since after a failed
     * sync the kernel shows bytes that the disk lacks, and no later sync would write them.
     */
    void seal(Extent found) throws IOException {
        if (found.next() - 1 == last && Files.size(path) == found.length()) {
            return;
        }
        byte[] bytes = Files.readAllBytes(path);
        if (!parse(bytes, _ -> {}).equals(found)) {
            throw new IOException(path + " has changed since it was checked");
        }
        try (FileChannel file = FileChannel.open(path, WRITE)) {
            for (int at = 0; at < found.length(); ) {
                at += file.write(ByteBuffer.wrap(bytes, at, Math.min(BYTES_PER_WRITE, found.length() - at)));
            }
            file.truncate(found.length());
            file.force(true);
        }
        DurableFiles.rename(path, path.resolveSibling("log_" + first + "-" + (found.next() - 1)));
    }
}
