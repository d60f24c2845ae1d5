package org.trixel.compute.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.piece.simd.VectorModule;

class CellLinkTest {
    private static final int STEPS = 4;

    private final Random random = new Random(1);

    @Test
    void itGivesEachCellItsPartnersBit() {
        check(new CarryLoops());
    }

    @Test
    void soDoTheVectorLoops() {
        assumeTrue(VectorModule.isUsable(), "The Vector API is not at hand");
        check(new VectorCarryLoops());
    }

    private void check(CarryLoops loops) {
        for (int trial = 0; trial < 2_000; trial++) {
            int first = random.nextBoolean() ? 0 : random.nextInt(COLUMNS);
            int end = random.nextBoolean() ? COLUMNS : random.nextInt(first, COLUMNS) + 1;
            int firstRow = random.nextInt(ROWS);
            int endRow = random.nextInt(firstRow, ROWS) + 1;
            int[] columns = sources(COLUMNS, first);
            int[] rows = sources(ROWS, firstRow);
            if (random.nextBoolean()) {
                Arrays.setAll(rows, row -> ROWS - 1 - rows[row]);
            }
            PartnerRows partnerRows = new PartnerRows(
                    new int[ROWS], Arrays.stream(rows).asLongStream().toArray(), new int[0]);
            long[] partners = random.longs((STEPS + 1) * ROWS).toArray();
            int[] steps = random.ints(STEPS, PartnerGrid.NO_STEP, STEPS).toArray();
            long[] asked = random.longs(ROWS).toArray();
            long[] bitmaps = random.longs(STEPS * ROWS).toArray();
            long[] expected = bitmaps.clone();
            for (int at = ROWS; at < expected.length; at++) {
                int row = at % ROWS;
                for (int column = first; column < end && row >= firstRow && row < endRow; column++) {
                    long bit = partners[CellLink.startOf(steps[at / ROWS]) + rows[row]] >>> columns[column] & 1;
                    expected[at] |= bit << column & asked[row];
                }
            }

            CellLink link = new CellLink(ColumnSegment.of(0, columns, first, end), partnerRows, 0, firstRow, endRow);
            loops.carry(link, partners, steps, 1, STEPS, asked, bitmaps);

            assertThat(bitmaps).as("trial %d", trial).isEqualTo(expected);
        }
    }

    /** Rising from an index on: of a coarser grid, the same, an uneven one, or a finer. */
    private int[] sources(int count, int from) {
        double pace = new double[] {0, 0.1, 0.4, 1, 1, 2.5}[random.nextInt(6)];
        boolean isEven = random.nextBoolean();
        int[] sources = random.ints(count, 0, count).toArray();
        double place = random.nextDouble(random.nextBoolean() ? 1 : count);
        for (int i = from; i < count; i++, place += isEven ? pace : pace * random.nextDouble()) {
            sources[i] = (int) Math.min(count - 1, place);
        }
        return sources;
    }
}
