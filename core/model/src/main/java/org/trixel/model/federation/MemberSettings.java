package org.trixel.model.federation;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The settings by which the operator controls how much data a member holds.
 *
 * @param weight its capacity, relative to the others'. Data is shared out in proportion to it.
 * @param draining whether it is to hand all its data to other nodes, as before it is removed
 */
public record MemberSettings(double weight, boolean draining) {
    public static final MemberSettings DEFAULT = new MemberSettings(1, false);
    private static final double MIN_WEIGHT = 0.01;
    private static final double MAX_WEIGHT = 100;

    public MemberSettings {
        if (!(weight >= MIN_WEIGHT && weight <= MAX_WEIGHT)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "A weight lies between %s and %.0f, where 1 is an ordinary node; %s does not. To empty a node, drain it.",
                    MIN_WEIGHT,
                    MAX_WEIGHT,
                    weight);
        }
    }
}
