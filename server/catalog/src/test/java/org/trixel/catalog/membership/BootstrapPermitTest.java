package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.raft.DiskMark;
import org.trixel.protocol.security.NodeCredentials;

class BootstrapPermitTest {
    private static final String LONG_AGO = "2020-01-01T00:00:00Z\n";

    /** Reserved for documents. Nothing is sent to it. */
    private static final String ELSEWHERE = "198.51.100.7";

    @TempDir
    Path folder;

    @Test
    void theFileOfAFullSizedFederationCountsUntilItExpiresOrIsUsed() throws IOException {
        BootstrapPermit permit = permitOf("a1", 5, 5, 5);
        Path file = folder.resolve("a1.may-found");
        permit.grantWithFolder(ELSEWHERE);
        assertThat(permit.isValid()).isTrue();
        assertThat(permit.isGranted()).isFalse();
        assertExpiresInAWeek(permit, file);

        Files.writeString(file, "");
        assertThat(permit.isValid()).isTrue();
        permit.revoke();
        assertThat(file).doesNotExist();
    }

    @Test
    void aSmallFederationHasItOnlyInMemoryAndForOneKey() throws IOException {
        BootstrapPermit permit = permitOf("a1", 5, 5, 4);
        Files.createFile(folder.resolve("a1.may-found"));
        assertThat(permit.isValid()).isFalse();

        permit.grantWithFolder(ELSEWHERE);
        assertThat(permit.isValid()).isFalse();

        // No address, so nothing is asked of a name server.
        permit.grantWithFolder("[unknown]");
        assertThat(permit.isValid()).isFalse();

        permit.grantWithFolder("127.0.0.2");
        assertThat(permit.isValid()).isTrue();
        assertThat(permitOf("another", 5, 5, 4).isValid()).isFalse();
        Path inMemory = DiskMark.folder()
                .orElseGet(() -> Path.of(System.getProperty("java.io.tmpdir")))
                .resolve(MoreFiles.asByteSource(folder.resolve("a1.key")).hash(Hashing.sha256()) + ".may-found");
        assertExpiresInAWeek(permit, inMemory);
        permit.revoke();
        assertThat(inMemory).doesNotExist();
    }

    private static void assertExpiresInAWeek(BootstrapPermit permit, Path place) throws IOException {
        Instant lapse = Instant.parse(Files.readString(place).strip());
        assertThat(Duration.between(Instant.now(), lapse)).isBetween(Duration.ofDays(6), Duration.ofDays(7));
        Files.writeString(place, LONG_AGO);
        assertThat(permit.isValid()).isFalse();
    }

    private BootstrapPermit permitOf(String node, int... sizes) throws IOException {
        Path key = Files.writeString(
                folder.resolve(node + ".key"), UUID.randomUUID().toString());
        return new BootstrapPermit(
                folder.resolve(node + ".yaml"), new NodeCredentials(key, key, key), Samples.federation(sizes));
    }
}
