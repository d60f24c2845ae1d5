package org.trixel.client;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.protocol.rpc.TaskGroup;

/** A temporary file of the pieces of one part of an export. A file's shape is known only once all have come. */
final class ExcerptSpool implements AutoCloseable {
    private final Path folder;
    private final FileChannel file;
    private final List<Span> spans = new ArrayList<>();

    private record Span(long start, int length) {}

    ExcerptSpool(Path folder) {
        this.folder = folder;
        try {
            file = FileChannel.open(
                    folder.resolve(UUID.randomUUID() + ".spool"), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    void add(ByteString piece) {
        try {
            if (!piece.isEmpty()) {
                spans.add(new Span(file.position(), piece.size()));
                piece.writeTo(Channels.newOutputStream(file));
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** On several threads, whose pieces take at most an eighth of the heap. */
    void forEachPatch(Dataset dataset, Consumer<Patch> action) {
        long largest = spans.stream().mapToLong(Span::length).max().orElse(1);
        Runtime runtime = Runtime.getRuntime();
        try (TaskGroup readers =
                new TaskGroup(Math.clamp(runtime.maxMemory() / 8 / largest, 1, runtime.availableProcessors()))) {
            spans.forEach(span -> readers.start(() -> {
                // A patch keeps the positions that it has decoded, so each is let go once it is used.
                Deque<Patch> patches =
                        new ArrayDeque<>(Piece.open(PieceBytes.of(read(span))).patches(dataset, _ -> true));
                while (!patches.isEmpty()) {
                    action.accept(patches.removeFirst());
                }
            }));
            readers.awaitAll();
        }
    }

    private byte[] read(Span span) {
        ByteBuffer bytes = ByteBuffer.allocate(span.length());
        try {
            while (bytes.hasRemaining()) {
                checkState(file.read(bytes, span.start() + bytes.position()) >= 0, "The spool has shrunk");
            }
        } catch (IOException e) {
            throw failure(e);
        }
        return bytes.array();
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private TrixelException failure(IOException cause) {
        return new TrixelException(
                        ErrorCode.IO_FAILURE,
                        "Cannot keep cells in %s: %s. Check that its disk has room.",
                        folder,
                        cause)
                .causedBy(cause);
    }
}
