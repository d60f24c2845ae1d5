package org.trixel.compute.grid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.MAX_CELLS;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.compute.scan.LocalGroups;

class ClassCountsTest {
    private final Random random = new Random(1);
    private final ClassCounts counts = new ClassCounts();

    @Test
    void itCountsEachClassThroughAnyNumberOfBitmapsUntilItIsFull() {
        for (int trial = 0; trial < 200; trial++) {
            int bandStarts = List.of(1, -1, random.nextInt() | 1).get(random.nextInt(3));
            long runStarts = List.of(1L, -1L, random.nextLong() | 1).get(random.nextInt(3));
            int bitmaps =
                    List.of(1, 2, 31, 32, 33, 63, 255, random.nextInt(1, 256)).get(random.nextInt(8));
            check(bandStarts, runStarts, bitmaps, -random.nextInt(2));
        }
    }

    @Test
    void aSingleBitmapIsCountedThoughItsRoomWasTakenByARunThatWasNotAdded() {
        long[] all = new long[ROWS];
        Arrays.fill(all, -1);
        GridGrouping whole = new GridGrouping(all, new LocalGroups(List.of(), new long[1]), 1, new long[ROWS]);
        counts.add(all);
        assertThat(counts.makeRoomFor(32)).isTrue();
        Arrays.fill(counts.bitmaps(), counts.nextStart(), 32 * ROWS, 1);

        long[] listed = new long[MAX_CELLS];
        assertThat(counts.drain(new CellClasses(whole, CellClasses.Grain.GROUP), new int[MAX_CELLS], listed))
                .isEqualTo(1);
        assertThat(listed).startsWith(MAX_CELLS);
    }

    private void check(int bandStarts, long runStarts, int bitmaps, long alwaysSet) {
        long[] all = new long[ROWS];
        long[] starts = new long[ROWS];
        Arrays.fill(all, -1);
        Arrays.fill(starts, runStarts);
        GridGrouping grouping = new GridGrouping(all, new LocalGroups(List.of(), new long[1]), bandStarts, starts);
        long[] expected = new long[MAX_CELLS];
        for (int bitmap = 0; bitmap < bitmaps; bitmap++) {
            long[] cells = random.longs(ROWS).map(word -> word | alwaysSet).toArray();
            counts.add(cells);
            for (int place = 0; place < MAX_CELLS; place++) {
                int row = place / COLUMNS - Integer.numberOfLeadingZeros(bandStarts << ~(place / COLUMNS));
                int column = place % COLUMNS - Long.numberOfLeadingZeros(runStarts << ~place);
                expected[row * COLUMNS + column] += cells[place / COLUMNS] >>> place & 1;
            }
        }
        assertThat(counts.isFull()).isEqualTo(bitmaps == 255);
        int[] places = new int[MAX_CELLS];
        long[] listed = new long[MAX_CELLS];
        long[] found = new long[MAX_CELLS];

        int count = counts.drain(new CellClasses(grouping, CellClasses.Grain.GROUP), places, listed);

        for (int i = 0; i < count; i++) {
            found[places[i]] = listed[i];
        }
        assertThat(found).as("%d bitmaps", bitmaps).isEqualTo(expected);
        assertThat(listed)
                .startsWith(Arrays.stream(expected).filter(each -> each > 0).toArray());
    }
}
