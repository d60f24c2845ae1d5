package org.trixel.node.maintenance.split;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.maintenance.split.Surveys.tile;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.maintenance.split.HotTiles.HotTile;

class HotTilesTest {
    private static final long MB = 1_000_000;
    private static final long GB = 1000 * MB;

    @Test
    void fiftyTimesTheMedianIsHotAndThreeTimesIsNot() {
        Surveys large = new Surveys(3, 10_000 * GB, GB, 0)
                .with(tile(130), 3 * GB, 0)
                .with(tile(131), 12 * GB, 0)
                .with(tile(132), 50 * GB, 0);

        assertThat(hot(large)).containsExactly(tile(132), tile(131));
        assertThat(HotTiles.find(large.survey(), SplitSettings.DEFAULT, _ -> 1)
                        .getFirst()
                        .childBytes())
                .isBetween(GB, 3 * GB);
    }

    @Test
    void theLimitIsLowerWhereANodeHasFewTiles() {
        assertThat(hot(new Surveys(3, 10_000 * GB, GB, 0).with(tile(130), 6 * GB, 0)))
                .isEmpty();
        assertThat(hot(new Surveys(3, 20 * GB, GB, 0).with(tile(130), 6 * GB, 0)))
                .containsExactly(tile(130));
    }

    @Test
    void aLoneTileIsHotThoughItIsTheMedian() {
        assertThat(hot(new Surveys(3, 0, 50 * GB, 0).with(tile(130), 50 * GB, 0)))
                .containsExactly(tile(130));
    }

    @Test
    void tinyTilesAreLeftAloneHoweverSkewedOrBusy() {
        assertThat(hot(new Surveys(3, MB, 1000, 0).with(tile(130), 200 * MB, 0).with(tile(131), 10 * MB, 500)))
                .isEmpty();
    }

    @Test
    void anOrdinaryTileIsHotIfItKeepsItsNodeBusy() {
        assertThat(hot(new Surveys(3, 1000 * GB, GB, 10).with(tile(130), GB, 100)))
                .containsExactly(tile(130));
        assertThat(hot(new Surveys(3, 1000 * GB, GB, 0).with(tile(130), GB, 5)))
                .as("under the floor")
                .isEmpty();
        assertThat(hot(new Surveys(3, 1000 * GB, GB, 100).with(tile(130), GB, 28)))
                .as("all nodes are about as busy")
                .isEmpty();
    }

    @Test
    void aNodeThatSeveralLesserTilesOverloadShedsTheBusiest() {
        // Ten slots apart, they have the same first holder.
        Surveys nodes = new Surveys(3, 1000 * GB, GB, 50)
                .with(tile(130), GB, 11)
                .with(tile(140), GB, 9)
                .with(tile(150), GB, 7);

        assertThat(hot(nodes)).containsExactly(tile(130), tile(140));
        Member busy = nodes.map.holders(tile(130)).getFirst();
        assertThat(HotTiles.find(nodes.survey(), SplitSettings.DEFAULT, node -> node.equals(busy) ? 2 : 1))
                .as("if it has twice the weight")
                .isEmpty();
    }

    @Test
    void nothingIsHotWhenNoNodeAnswers() {
        assertThat(HotTiles.find(new LoadSurvey(Map.of()), SplitSettings.DEFAULT, _ -> 1))
                .isEmpty();
    }

    private static List<Tile> hot(Surveys nodes) {
        return HotTiles.find(nodes.survey(), SplitSettings.DEFAULT, _ -> 1).stream()
                .map(HotTile::tileLoad)
                .map(LoadSurvey.TileLoad::tile)
                .toList();
    }
}
