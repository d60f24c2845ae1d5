package org.trixel.ingest.slab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.Slab;
import org.trixel.testing.fixtures.ArraySource;

class SlabRoundTripTest {
    private static final int CELLS = 1_500_000;
    private static final int BAND = 99_991;

    /** The first half compresses and the second does not, and neither the bands nor their parts end where slabs do. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeReadsTheBitsThatTheClientRead(boolean isCompact) {
        Random random = new Random(1);
        CellPositions positions = new CellPositions(new int[CELLS], new int[CELLS], new long[CELLS]);
        float[] floats = new float[CELLS];
        double[] doubles = new double[CELLS];
        for (int cell = CELLS / 2; cell < CELLS; cell++) {
            positions.latitudes()[cell] =
                    cell % 97 == 0 ? CellPositions.DROPPED : random.nextInt(-90_000_000, 90_000_001);
            positions.longitudes()[cell] = random.nextInt(-180_000_000, 180_000_000);
            positions.times()[cell] = random.nextLong(1L << 50);
            floats[cell] = Float.intBitsToFloat(random.nextInt());
            doubles[cell] = Double.longBitsToDouble(random.nextLong());
        }
        List<Variable> variables = List.of(new Variable("a", "K", List.of()), new Variable("b", "", List.of()));
        CellSource sent = ArraySource.ofPoints(
                new Schema(new Geometry.Swath(), Schema.Timing.INSTANTS, Calendar.STANDARD, variables),
                List.of(new IngestUnit.Granule("orbit")),
                positions,
                List.of(List.of(
                        new LayerValues.Floats(floats, new Packing(0.01, 0)),
                        new LayerValues.Doubles(doubles, Packing.NONE))));

        SlabEncoder writer = new SlabEncoder(
                sent,
                IngestReply.Accepted.newBuilder()
                        .setTakesCompactLayers(isCompact)
                        .build());
        Queue<Slab> slabs = new ArrayDeque<>();
        writer.forEachSlab(slabs::add);
        assertThat(slabs).extracting(Slab::getIsCompressed).contains(true, false);
        assertThat(slabs.stream().anyMatch(slab -> slab.getLayers(0).hasCompact()))
                .isEqualTo(isCompact);
        SlabSource received = new SlabSource(writer.header(), CutterLimits.NONE, slabs::remove);

        assertThat(received.schema()).isEqualTo(sent.schema());
        assertThat(received.units()).isEqualTo(sent.units());
        for (int row = 0; row < CELLS; row += BAND) {
            int rows = Math.min(BAND, CELLS - row);
            received.fetch(0, row, rows, 0, 1);
            assertSameRows(received, sent, row, rows);
            assertSameRows(received, sent, row + 3, rows / 2);
        }
        assertThat(slabs).isEmpty();
    }

    private static void assertSameRows(CellSource actual, CellSource expected, int firstRow, int rows) {
        CellPositions found = actual.positions(firstRow, rows);
        CellPositions wanted = expected.positions(firstRow, rows);
        assertThat(found.latitudes()).isEqualTo(wanted.latitudes());
        assertThat(found.longitudes()).isEqualTo(wanted.longitudes());
        assertThat(found.times()).isEqualTo(wanted.times());
        for (int layer = 0; layer < 2; layer++) {
            LayerValues values = actual.read(0, layer, firstRow, rows);
            LayerValues original = expected.read(0, layer, firstRow, rows);
            assertThat(values).hasSameClassAs(original);
            assertThat(values.packing()).isEqualTo(original.packing());
            assertThat(stored(values)).isEqualTo(stored(original));
        }
    }

    private static double[] stored(LayerValues values) {
        double[] numbers = new double[values.length()];
        Arrays.setAll(numbers, values::stored);
        return numbers;
    }
}
