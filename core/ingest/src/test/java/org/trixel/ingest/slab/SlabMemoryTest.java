package org.trixel.ingest.slab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.piece.cut.CutterLimits;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.Slab;
import org.trixel.protocol.v1.SlabSourceProto;
import org.trixel.testing.fixtures.ArraySource;

/** While a node waits for a client, it holds no more than the cells that the client declared. */
class SlabMemoryTest {
    @Test
    void aSlabsMessageIsNotKept() {
        List<WeakReference<Slab>> messages = new ArrayList<>();
        SlabSource source = new SlabSource(headerOfFourCells(), CutterLimits.NONE, () -> {
            Slab slab = zeros(4);
            messages.add(new WeakReference<>(slab));
            return slab;
        });
        source.fetch(0, 0, 1, 0, 2);

        System.gc();

        assertThat(messages.getFirst().get()).isNull();
        source.fetch(0, 1, 1, 0, 2);
    }

    @Test
    void aSlabWithMoreCellsThanItsSourceIsRefusedAtOnce() {
        SlabSource source = new SlabSource(headerOfFourCells(), CutterLimits.NONE, () -> zeros(1_000_000));
        assertThatThrownBy(() -> source.fetch(0, 0, 1, 0, 2)).hasMessageContaining("past the source's last cell");
    }

    private static Slab zeros(int cells) {
        return Slab.newBuilder()
                .setCells(cells)
                .addLayers(Slab.Layer.newBuilder().setValues(ByteString.copyFrom(new byte[cells * Float.BYTES])))
                .build();
    }

    private static SlabSourceProto headerOfFourCells() {
        int[] axis = {0, 1000};
        Schema schema = new Schema(
                new RectilinearGrid(axis, axis),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("v", "", List.of())));
        LayerValues values = new LayerValues.Floats(new float[4], Packing.NONE);
        return new SlabEncoder(
                        ArraySource.ofGrid(schema, List.of(IngestUnit.Step.at(0)), List.of(List.of(values))),
                        IngestReply.Accepted.getDefaultInstance())
                .header();
    }
}
