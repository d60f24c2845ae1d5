package org.trixel.catalog.state.commands;

import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.DeadSpaceIndex;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.TimeIndex;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.protocol.ModelWire;

/** The end of a batch. Its record is what obliges nodes to keep its pieces, so removing that releases them all. */
final class BatchRemoval {
    private BatchRemoval() {}

    /** No version that is kept may need it. Its ingest stays known, so that a late repeat cannot commit again. */
    static void remove(StateTransition transition, BatchRecord batch) {
        int number = batch.getId().getNumber();
        transition.pendingWrites().remove(BatchTable.keyOf(batch.getSerial(), number));
        TimeIndex.remove(transition.pendingWrites(), batch);
        DeadSpaceIndex.forget(transition.pendingWrites(), batch);
        for (BatchRecord.HandoffNode handoffNode : batch.getHandoffNodesList()) {
            transition
                    .pendingWrites()
                    .remove(HintedCopyCommands.keyOf(handoffNode.getNode(), batch.getSerial(), number));
        }
        transition.released().add(ModelWire.decode(batch.getId()).ingest());
    }
}
