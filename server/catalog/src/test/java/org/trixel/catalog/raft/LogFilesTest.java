package org.trixel.catalog.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogFilesTest {
    private static final byte[] HALF_AN_ENTRY = {100, 8, 1, 16, 9, 0, 0};

    @TempDir
    Path folder;

    @Test
    void aTornTailIsCutOffAndTheSegmentClosed() throws IOException {
        write("log_inprogress_0", Bytes.concat(entries(0, 4), HALF_AN_ENTRY));
        LogFiles.prepare(folder, TermIndex.valueOf(1, -1), 4);
        assertThat(folder.toFile().list()).containsExactly("log_0-4");
        assertThat(folder.resolve("log_0-4")).hasBinaryContent(entries(0, 4));
    }

    @Test
    void anAcknowledgedEntryIsNeverCutOff() throws IOException {
        byte[] bytes = Bytes.concat(entries(0, 4), HALF_AN_ENTRY);
        Path open = write("log_inprogress_0", bytes);
        assertThatThrownBy(() -> LogFiles.prepare(folder, TermIndex.valueOf(1, -1), 5))
                .isInstanceOf(LogFiles.Damage.class);
        assertThat(open).hasBinaryContent(bytes);
    }

    /** A folder in the place of a file makes reads fail. */
    @Test
    void aFailedReadIsNeitherDamageNorATornTail() throws IOException {
        write("log_0-4", entries(0, 4));
        Files.createDirectory(folder.resolve("log_inprogress_5"));
        assertThatThrownBy(() -> LogFiles.prepare(folder, TermIndex.valueOf(1, 2), -1))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(LogFiles.Damage.class);
        assertThat(folder.toFile().list()).hasSize(2);
    }

    /** After a failed sync, only a new write brings them to the disk. */
    @Test
    void theEntriesOfASoundOpenSegmentAreWrittenAgain() throws IOException {
        FileTime longAgo = FileTime.fromMillis(0);
        Files.setLastModifiedTime(write("log_inprogress_0", entries(0, 4)), longAgo);
        LogFiles.prepare(folder, TermIndex.valueOf(1, -1), 4);
        assertThat(Files.getLastModifiedTime(folder.resolve("log_0-4"))).isGreaterThan(longAgo);
    }

    @Test
    void aGapIsHarmlessOnlyBeforeTheCheckpoint() throws IOException {
        write("log_0-4", entries(0, 4));
        write("log_10-14", entries(10, 14));
        write("log_inprogress_15", new byte[0]);
        assertThatThrownBy(() -> LogFiles.prepare(folder, TermIndex.valueOf(1, 8), -1))
                .isInstanceOf(LogFiles.Damage.class);
        LogFiles.prepare(folder, TermIndex.valueOf(1, 9), 14);
        assertThat(folder.toFile().list()).containsExactly("log_10-14");
    }

    @Test
    void entriesUpToACheckpointOfAnotherTermAreDropped() throws IOException {
        write("log_0-4", entries(0, 4));
        write("log_5-9", entries(5, 9));
        LogFiles.prepare(folder, TermIndex.valueOf(1, 4), 9);
        assertThat(folder.toFile().list()).hasSize(2);
        LogFiles.prepare(folder, TermIndex.valueOf(2, 4), 9);
        assertThat(folder.toFile().list()).containsExactly("log_5-9");
    }

    private Path write(String name, byte[] bytes) throws IOException {
        return Files.write(folder.resolve(name), bytes);
    }

    private static byte[] entries(long first, long last) throws IOException {
        byte[] bytes = "RaftLog1".getBytes(US_ASCII);
        for (long index = first; index <= last; index++) {
            ByteArrayOutputStream entry = new ByteArrayOutputStream();
            LogEntryProto.newBuilder().setTerm(1).setIndex(index).build().writeDelimitedTo(entry);
            int checksum = Hashing.crc32c().hashBytes(entry.toByteArray()).asInt();
            bytes = Bytes.concat(bytes, entry.toByteArray(), Ints.toByteArray(checksum));
        }
        return bytes;
    }
}
