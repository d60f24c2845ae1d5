package org.trixel.catalog.peer;

import java.util.function.LongSupplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Builds the {@code CATALOG_UNAVAILABLE} error for a wait that timed out. If the log moved during the wait, the message
 * suggests overload; if it did not, it blames the voters. Create one as the wait begins.
 */
public final class CatalogTimeout {
    private final LongSupplier logIndex;
    private final long indexAtStart;

    /** @param logIndex how far this node's replica has come */
    public CatalogTimeout(LongSupplier logIndex) {
        this.logIndex = logIndex;
        this.indexAtStart = logIndex.getAsLong();
    }

    /** For a wait that this node cut short, which says nothing about the voters. */
    static TrixelException nodeIsStopping() {
        return new TrixelException(
                ErrorCode.CATALOG_UNAVAILABLE, "This node is stopping. Try again at another, or once it is back.");
    }

    public TrixelException describe() {
        boolean hasMoved = logIndex.getAsLong() > indexAtStart;
        String cause = hasMoved
                ? "It took other writes meanwhile, so it or this node may be overloaded, or it has only just failed"
                : "Most of its voters are down, overloaded or out of this node's reach";
        return new TrixelException(
                ErrorCode.CATALOG_UNAVAILABLE,
                "The catalog did not answer in time. %s; see 'trixel status', and try again.%s",
                cause,
                hasMoved
                        ? ""
                        : " If most have lost their disks or are gone for good, an operator must run 'trixel recover --folder F'.");
    }
}
