package org.trixel.node.query.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.query.merge.TileListing.TILES_A_WAVE;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.CacheAllowance;
import org.trixel.model.work.MemoryAccount;

class TileListingTest {
    @Test
    void theTrixelsOfFinelySplitTilesAreCharged() {
        List<Tile> tiles = Trixel.all(5).stream()
                .map(trixel -> new Tile(trixel, new TimeRange(0, 1)))
                .toList();
        MemoryAccount account = new MemoryAccount(1 << 20, bytes -> bytes, new CacheAllowance(new AtomicLong()));

        assertThatThrownBy(() -> account.call(() -> new TileListing(tiles))).hasMessageContaining("its tiles");
        assertThat(new TileListing(tiles).isSmall()).isFalse();
        assertThat(new TileListing(tiles.subList(0, 128)).isSmall()).isTrue();
    }

    @Test
    void aWaveIsGivenOnlyIfItHasTheTilesThatWereCounted() {
        List<Tile> tiles = new ArrayList<>();
        for (int period = 0; period < TILES_A_WAVE + 10; period++) {
            tiles.add(new Tile(new Trixel(128), new TimeRange(period, period + 1)));
        }
        TileListing listing = new TileListing(tiles);
        List<Tile> listed = new ArrayList<>();
        listing.waves().forEachRemaining(listed::addAll);
        assertThat(listed).isEqualTo(tiles);

        tiles.set(
                TILES_A_WAVE, new Tile(new Trixel(129), tiles.get(TILES_A_WAVE).period()));

        Iterator<List<Tile>> waves = listing.waves();
        assertThat(waves.next()).hasSize(TILES_A_WAVE);
        assertThatThrownBy(waves::next).isInstanceOf(TileListing.ListingChanged.class);
    }
}
