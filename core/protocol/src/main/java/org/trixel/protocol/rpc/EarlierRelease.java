package org.trixel.protocol.rpc;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Marks the failure of a node that has yet to be upgraded. Callers fail over, since another node may have been. */
public final class EarlierRelease extends Exception {
    private EarlierRelease(String task) {
        super(task);
    }

    /** @param task what the node cannot do, such as "describe a snapshot" */
    public static TrixelException cannot(String task) {
        return new TrixelException(
                        ErrorCode.NODE_UNREACHABLE,
                        "The node runs an earlier release, which cannot %s. Upgrade the nodes: see docs/upgrades.md.",
                        task)
                .causedBy(new EarlierRelease(task));
    }

    /** For a client whose nodes have all failed so, which waiting would not mend. */
    public TrixelException refusal() {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT,
                "Every node in TRIXEL_URL runs an earlier release, which cannot %s. Upgrade the nodes, and then run"
                        + " 'trixel upgrade finalize': see docs/upgrades.md.",
                getMessage());
    }
}
