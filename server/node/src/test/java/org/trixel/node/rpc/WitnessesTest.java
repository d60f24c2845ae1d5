package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.view.CatalogView;

class WitnessesTest {
    @Test
    void suspectsAreWaitedForOnlyIfTheOthersAreTooFew(@TempDir Path folder) {
        try (DyingNodes nodes = new DyingNodes(folder)) {
            CatalogView shortOfSeats = Reflection.newProxy(
                    CatalogView.class,
                    (_, method, arguments) -> method.getName().equals("voters")
                            ? List.of()
                            : method.invoke(nodes.catalog.view(), arguments));
            Witnesses witnesses = new Witnesses(nodes, shortOfSeats);

            nodes.suspects.addAll(nodes.catalog.view().federation().membersAt("c"));
            witnesses.awaitSafe(Duration.ZERO);
            assertThat(nodes.called).isNotEmpty().doesNotContainAnyElementsOf(nodes.suspects);

            nodes.suspects.addAll(nodes.members);
            witnesses.awaitSafe(Duration.ZERO);
            assertThat(nodes.called).containsAll(nodes.members);
        }
    }
}
