package org.trixel.node.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

class TileQueueTest {
    private static final List<Tile> TILES = IntStream.range(0, 5)
            .mapToObj(period -> new TimeRange(period, period + 1))
            .flatMap(period -> Trixel.all(2).stream().map(trixel -> new Tile(trixel, period)))
            .toList();

    @Test
    void everyTileIsTakenOnceWhicheverLaneAsks() {
        Random random = new Random(1);
        for (TileQueue queue :
                List.of(TileQueue.byTrixel(TILES, new RecentDiskReads()), TileQueue.inOrder(TILES.size()))) {
            List<TileQueue.Cursor> lanes =
                    Stream.generate(queue::newCursor).limit(9).toList();
            List<Integer> taken = new ArrayList<>();
            TILES.forEach(_ -> taken.add(lanes.get(random.nextInt(9)).next().orElseThrow()));
            assertThat(taken.stream().sorted())
                    .isEqualTo(IntStream.range(0, TILES.size()).boxed().toList());
            assertThat(lanes).allMatch(lane -> lane.next().isEmpty());
        }
    }

    @Test
    void aLaneKeepsToOneTrixelAndPolarOnesComeFirst() {
        TileQueue queue = TileQueue.byTrixel(TILES, new RecentDiskReads());
        TileQueue.Cursor lane = queue.newCursor();
        Trixel first = TILES.get(lane.next().orElseThrow()).trixel();
        assertThat(TILES.get(queue.newCursor().next().orElseThrow()).trixel()).isNotEqualTo(first);
        assertThat(TILES.get(lane.next().orElseThrow()).trixel()).isEqualTo(first);
        assertThat(Math.max(
                        TrixelCover.bounds(first).north(),
                        -TrixelCover.bounds(first).south()))
                .isEqualTo(90_000_000);
    }

    @Test
    void aLaneGoesNextToWhatWasLastReadFromTheDiskButOnlyOnce() {
        RecentDiskReads reads = new RecentDiskReads();
        TileQueue.Cursor lane = TileQueue.byTrixel(TILES, reads).newCursor();
        Trixel first = TILES.get(lane.next().orElseThrow()).trixel();
        Trixel older = Trixel.all(2).get(3);
        Trixel newer = Trixel.all(2).get(70);
        List.of(older, newer, first).forEach(reads::note);
        List<Trixel> rest = Stream.generate(lane::next)
                .takeWhile(OptionalInt::isPresent)
                .map(item -> TILES.get(item.orElseThrow()).trixel())
                .toList();
        assertThat(rest).hasSize(TILES.size() - 1);
        assertThat(rest.stream().distinct()).startsWith(first, newer, older);
    }
}
