package org.trixel.node.maintenance.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.maintenance.split.Surveys.tile;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.federation.Member;
import org.trixel.node.maintenance.split.LoadSurvey.TileLoad;

class ChildPlacementTest {
    private static final SplitShape SIXTY = new SplitShape(1, 15);

    private final Surveys nodes = new Surveys(3, 1000, 10, 1);

    @Test
    void childrenAreSpreadOverAllNodes() {
        Multiset<Member> children = place(nodes.with(tile(130), 600, 0), _ -> 1);

        assertThat(nodes.nodes.keySet())
                .allSatisfy(node -> assertThat(children.count(node)).isBetween(11, 13));
    }

    @Test
    void aFullNodeGetsFewerAndADownNodeNone() {
        Member full = nodes.map.federation().member("node3");
        Member down = nodes.map.federation().member("node17");
        nodes.with(tile(130), 600, 0).nodes.remove(down);
        nodes.nodes.compute(full, (_, heat) -> heat.toBuilder().setBytes(6000).build());

        Multiset<Member> children = place(nodes, _ -> 1);

        assertThat(children.count(full)).isLessThan(4);
        assertThat(children.count(down)).isZero();
    }

    @Test
    void aBusyTilesChildrenAvoidABusyNode() {
        Member busy = nodes.map.holders(tile(135)).getFirst();

        assertThat(place(nodes.with(tile(130), 60, 30).with(tile(135), 10, 30), _ -> 1)
                        .count(busy))
                .isLessThan(4);
    }

    @Test
    void capacityCounts() {
        Multiset<Member> children =
                place(nodes.with(tile(130), 600, 0), node -> node.name().endsWith("4") ? 2 : 1);

        assertThat(children.count(nodes.map.federation().member("node4"))).isGreaterThan(20);
    }

    @Test
    void childrenStayAtTheirParentsSites() {
        Surveys fiveSites = new Surveys(5, 1000, 10, 0).with(tile(130), 600, 0);
        List<String> sites =
                fiveSites.map.holders(tile(130)).stream().map(Member::site).toList();

        assertThat(place(fiveSites, _ -> 1).elementSet()).hasSize(30).allMatch(node -> sites.contains(node.site()));
    }

    /** Returns how many of the first tile's children each node holds. */
    private static Multiset<Member> place(Surveys nodes, ToDoubleFunction<Member> weight) {
        LoadSurvey survey = nodes.survey();
        TileLoad heat = survey.tiles().getFirst();
        ChildPlacement.Plan plan = new ChildPlacement.Plan(heat, SplitForecast.even(SIXTY, heat.bytes()));
        TileSplit split = ChildPlacement.place(List.of(plan), nodes.map, survey, weight, List.of())
                .getFirst();
        Multiset<Member> children = HashMultiset.create();
        split.slots().forEach(slot -> children.addAll(nodes.map.holdersOfSlot(slot)));
        return children;
    }
}
