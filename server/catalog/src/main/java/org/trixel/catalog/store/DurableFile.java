package org.trixel.catalog.store;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.file.ChecksummedBytes;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * A small file that holds one protobuf message and its CRC32C, and is replaced atomically: written beside, synced and
 * renamed. A node's identity and a voter's checkpoint are kept in such files.
 */
public record DurableFile(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(DurableFile.class);

    /** Empty if the file is absent or corrupt: callers must be safe with an empty disk anyway. */
    public <T> Optional<T> read(Parser<T> parser) {
        try {
            if (!FileStatus.exists(path)) {
                return Optional.empty();
            }
            Optional<byte[]> message = ChecksummedBytes.decode(Files.readAllBytes(path));
            if (message.isEmpty()) {
                LOG.warn("{} is corrupt, and counts as lost.", path);
                return Optional.empty();
            }
            return Optional.of(parser.parseFrom(message.get()));
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }

    public void write(MessageLite message) {
        try {
            DurableFiles.write(path, ChecksummedBytes.encode(message.toByteArray()));
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }
}
