package org.trixel.catalog.state;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Wraps commands for the log. Large ones are compressed, since a leader sends each to every voter. */
public final class Proposals {
    /** Of a command as it lies in the log. */
    public static final int MOST_PACKED_BYTES = 8 << 20;
    /** Bounds the heap that a command takes on every node. */
    static final int MOST_BYTES = 32 << 20;

    private static final int GZIP_FROM_BYTES = 16 << 10;

    private Proposals() {}

    /** @throws TrixelException {@code LIMIT_EXCEEDED} if the command is too large for the log */
    public static Proposal pack(Command command) {
        int size = command.getSerializedSize();
        if (size > MOST_BYTES) {
            throw tooLarge(size, "", MOST_BYTES);
        }
        boolean gzipped = size >= GZIP_FROM_BYTES;
        ByteString packed = gzipped ? gzip(command) : command.toByteString();
        if (packed.size() > MOST_PACKED_BYTES) {
            throw tooLarge(packed.size(), " once compressed", MOST_PACKED_BYTES);
        }
        return Proposal.newBuilder()
                .setId(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
                .setCommand(packed)
                .setGzipped(gzipped)
                .build();
    }

    static Command unpack(Proposal proposal) {
        InputStream packed = proposal.getCommand().newInput();
        try (InputStream bytes = proposal.getGzipped() ? new GZIPInputStream(packed) : packed) {
            return Command.parseFrom(ByteStreams.limit(bytes, MOST_BYTES));
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static ByteString gzip(Command command) {
        ByteString.Output packed = ByteString.newOutput();
        try (OutputStream bytes = new GZIPOutputStream(packed)) {
            command.writeTo(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteString();
    }

    private static TrixelException tooLarge(int size, String form, int limit) {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "The catalog would have to record %.1f MiB%s, and takes %d MiB at once. Ingest fewer files at a time, or"
                        + " simplify the job's regions.",
                size / (double) (1 << 20),
                form,
                limit >> 20);
    }
}
