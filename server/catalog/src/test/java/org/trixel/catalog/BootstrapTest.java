package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.each;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Initial members with empty disks cannot know whether later nodes, of which they were never told, carry the federation
 * on.
 */
class BootstrapTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void wipedInitialMembersBootstrapAgainOnlyWhenTheyAreToldTo(int initialMembers) throws Exception {
        try (TestFederation nodes = new TestFederation(root, initialMembers)) {
            nodes.found();
            nodes.ingest("a1", 0);
            each(nodes.names(), nodes::stop);
            each(nodes.names(), nodes::wipe);

            each(nodes.allBut("a1"), nodes::start);
            Path permit = nodes.permit("a1").file();
            assertThat(nodes.start("a1").awaitFatal()).hasMessageContaining(permit.toString());
            assertThat(nodes.names())
                    .allMatch(name -> nodes.describe(name).getBootstrapId().isEmpty());
            each(nodes.names(), nodes::stop);

            Files.createFile(permit);
            nodes.found();
            assertThat(nodes.ingest("a1", 0)).isEqualTo(1);
            assertThat(permit).doesNotExist();
        }
    }

    @Test
    void anOldCopyOfThePermitHasLapsed() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1)) {
            Files.writeString(nodes.permit("a1").file(), "2020-01-01T00:00:00Z\n");
            assertThat(nodes.start("a1").awaitFatal()).hasMessageContainingAll("may-found", "has expired");
        }
    }

    @Test
    void aPermitThatWasCopiedOutAgainEndsWhenTheFederationIsDiscovered() throws Exception {
        try (TestFederation nodes = new TestFederation(root, 3)) {
            nodes.found();
            nodes.stop("a1");
            nodes.wipe("a1");
            nodes.permit("a1").issue();

            nodes.start("a1");
            nodes.awaitSeated("a1");
            assertThat(nodes.catalog("a1").view().dataset("rain")).isPresent();
            assertThat(nodes.permit("a1").file()).doesNotExist();

            nodes.stop("a1");
            nodes.permit("a1").issue();
            nodes.start("a1");
            assertThat(nodes.permit("a1").file()).doesNotExist();
        }
    }
}
