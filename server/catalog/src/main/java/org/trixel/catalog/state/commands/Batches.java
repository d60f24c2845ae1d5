package org.trixel.catalog.state.commands;

import org.trixel.catalog.state.tables.TimeIndex;
import org.trixel.catalog.state.tables.Transition;
import org.trixel.catalog.state.tables.Waste;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.protocol.ModelWire;

/** The end of a batch. Its record is what obliges nodes to keep its pieces, so removing that releases them all. */
final class Batches {
    private Batches() {}

    /** No version that is kept may need it. Its ingest stays known, so that a late repeat cannot commit again. */
    static void remove(Transition transition, BatchRecord batch) {
        int number = batch.getId().getNumber();
        transition.changes().remove(Units.batchKey(batch.getSerial(), number));
        TimeIndex.remove(transition.changes(), batch);
        Waste.forget(transition.changes(), batch);
        for (BatchRecord.StandIn standIn : batch.getStandInsList()) {
            transition.changes().remove(StandIns.keyOf(standIn.getNode(), batch.getSerial(), number));
        }
        transition.released().add(ModelWire.decode(batch.getId()).ingest());
    }
}
