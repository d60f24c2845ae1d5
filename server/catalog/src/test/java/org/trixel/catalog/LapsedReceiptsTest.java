package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.TestFederation.await;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LapsedReceiptsTest {
    @Test
    void aNodeThatLosesADiskWithoutALeaderIsNotReadyButHasStillCaughtUp(@TempDir Path root) throws Exception {
        try (TestFederation nodes = new TestFederation(root, 1, 1, 1)) {
            nodes.found();
            nodes.awaitReady(nodes.names());
            TestFederation.each(List.of("b1", "c1"), nodes::stop);
            RatisCatalog catalog = nodes.catalog("a1");

            catalog.lapseReceipts();
            for (int look = 0; look < 30; look++) {
                Thread.sleep(100);
                assertThat(catalog.isReady()).isFalse();
                assertThat(catalog.hasCaughtUp()).isTrue();
            }

            TestFederation.each(List.of("b1", "c1"), nodes::start);
            await("it is ready again", catalog::isReady);
        }
    }
}
