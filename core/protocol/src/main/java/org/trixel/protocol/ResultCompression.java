package org.trixel.protocol;

import org.trixel.model.federation.Feature;
import org.trixel.protocol.v1.FetchRequest;

/** Which of the packings of {@code result.proto} a block may have. Each allows all that the one before does. */
public enum ResultCompression {
    NONE,

    /** Constants, whole numbers, and Zstandard over other values as they are. */
    BASIC,

    /** {@link FloatPlanes} for those other values. */
    PLANES;

    /** What every node reads, once the catalog has this format. */
    public static ResultCompression betweenNodes(int format) {
        return Feature.FLOAT_PLANES.isIn(format) ? PLANES : BASIC;
    }

    public static ResultCompression readBy(FetchRequest request) {
        if (!request.getAcceptsPacked()) {
            return NONE;
        }
        return request.getAcceptsFloatPlanes() ? PLANES : BASIC;
    }
}
