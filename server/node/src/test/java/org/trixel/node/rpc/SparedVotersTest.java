package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class SparedVotersTest {
    @ParameterizedTest
    @CsvSource({"5, false", "19, false", "20, true", "60, true", "100, true"})
    void aSiteSparesItsOwnVotersOnlyIfItCanDoWithoutThem(int nodes, boolean spares, @TempDir Path folder) {
        Federation federation = new Federation(
                Stream.of("a", "b", "c")
                        .flatMap(site -> IntStream.range(0, nodes)
                                .mapToObj(node -> new Member(site + node, site, site + node, 1, 2)))
                        .toList(),
                Tiling.DEFAULT);
        try (UnreplicatedCatalog catalog = new UnreplicatedCatalog(folder, federation)) {
            CatalogView view = catalog.view();
            List<Member> voters = view.voters().stream()
                    .filter(voter -> voter.site().equals("b"))
                    .toList();

            assertThat(voters).isNotEmpty();
            assertThat(SparedVoters.among(federation.membersAt("b"), view)).isEqualTo(spares ? voters : List.of());
            assertThat(SparedVoters.fromLargeScansAt("b", view)).isEqualTo(nodes == 100 ? voters : List.of());
            assertThat(SparedVoters.sparesLeaderAt("b", view)).isEqualTo(spares);
            assertThat(SparedVoters.at("b", view)).isEqualTo(spares ? voters : List.of());
        }
    }
}
