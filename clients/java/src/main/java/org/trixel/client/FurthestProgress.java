package org.trixel.client;

import org.trixel.protocol.rpc.IdleTimeout;

/**
 * A high-water mark over all tries of a request. Doing the same work again is no progress, or a request that always fails
 * at its end would never time out. For one thread.
 */
final class FurthestProgress implements ProgressListener {
    private final IdleTimeout idleTimeout;
    private final ProgressListener listener;
    private double furthest;

    FurthestProgress(IdleTimeout idleTimeout, ProgressListener listener) {
        this.idleTimeout = idleTimeout;
        this.listener = listener;
    }

    @Override
    public void reached(double fraction) {
        if (fraction > furthest) {
            furthest = fraction;
            idleTimeout.progressed();
            listener.reached(fraction);
        }
    }
}
