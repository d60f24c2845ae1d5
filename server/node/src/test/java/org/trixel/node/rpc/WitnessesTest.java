package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.view.CatalogView;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.Receipt;

class WitnessesTest {
    /** The nodes answer in the order of their receipts, and each six that are one apart at their sites share a tile. */
    @Test
    void stragglersAreLeftOutOnlyWhereTheCopyRuleCanDoWithoutThem(@TempDir Path folder) {
        try (DyingNodes nodes = new DyingNodes(folder, 60)) {
            List<Receipt> receipts = IntStream.range(0, 180)
                    .mapToObj(index -> nodes.blankReceipt(nodes.members.get(index))
                            .setTiles(TileSetWire.encode(
                                    List.of(new Tile(new Trixel(128 + index % 60 / 2), new TimeRange(0, 1000)))))
                            .build())
                    .toList();

            Map<String, List<Receipt>> kept =
                    new Witnesses(nodes, nodes.catalog.view()).ofLivingNodes(Map.of("batch", receipts));

            assertThat(kept).isEqualTo(Map.of("batch", receipts.subList(0, 179)));
            assertThat(nodes.called).doesNotContain(nodes.members.getLast());
        }
    }

    @Test
    void suspectsAreWaitedForOnlyIfTheOthersAreTooFew(@TempDir Path folder) {
        try (DyingNodes nodes = new DyingNodes(folder)) {
            Witnesses witnesses = shortOfSeats(nodes);

            nodes.suspects.addAll(nodes.catalog.view().federation().membersAt("c"));
            witnesses.awaitSafe(Duration.ZERO);
            assertThat(nodes.called).isNotEmpty().doesNotContainAnyElementsOf(nodes.suspects);

            nodes.suspects.addAll(nodes.members);
            witnesses.awaitSafe(Duration.ZERO);
            assertThat(nodes.called).containsAll(nodes.members);
        }
    }

    @Test
    void nodesToWhichOnlyTheRouteIsLostAreWitnessesOfAChange(@TempDir Path folder) {
        try (DyingNodes nodes = new DyingNodes(folder)) {
            Witnesses witnesses = shortOfSeats(nodes);
            nodes.members.stream().filter(node -> !node.name().endsWith("0")).forEach(nodes.withoutRoute::add);
            witnesses.awaitSafe(Duration.ZERO);

            nodes.dead.addAll(nodes.withoutRoute);
            assertThatThrownBy(() -> witnesses.awaitSafe(Duration.ZERO)).hasMessageContaining("short of seats");
        }
    }

    private static Witnesses shortOfSeats(DyingNodes nodes) {
        return new Witnesses(
                nodes, Reflection.newProxy(CatalogView.class, (view, method, arguments) -> switch (method.getName()) {
                    case "voters" -> List.of();
                    case "isShortOfSeats" -> InvocationHandler.invokeDefault(view, method);
                    default -> method.invoke(nodes.catalog.view(), arguments);
                }));
    }
}
