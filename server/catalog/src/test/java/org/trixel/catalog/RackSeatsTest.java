package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.TIMEOUT;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.federation.Member;

class RackSeatsTest {
    @Test
    void aSeatPassesToARackThatHasNone(@TempDir Path folder) throws Exception {
        try (TestFederation nodes = new TestFederation(folder, 6)) {
            nodes.found();
            RatisCatalog catalog = nodes.catalog("a6");
            List<Member> voters = catalog.view().voters();
            catalog.members().updateMembers(voters, old -> old.withRack("first"), TIMEOUT);

            await(
                    "the sixth node has a seat",
                    () -> nodes.voters("a6").contains("a6")
                            && nodes.voters("a6").size() == 5);
            assertThat(nodes.ingest("a6", 0)).isPositive();
        }
    }
}
