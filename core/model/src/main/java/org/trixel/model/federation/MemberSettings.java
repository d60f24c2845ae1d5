package org.trixel.model.federation;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The settings that decide how much data a member holds, and which.
 *
 * @param weight its capacity, relative to the others'. Data is shared out in proportion to it.
 * @param draining whether it is to hand all its data to other nodes, as before it is removed
 * @param absent whether it has been down for so long that the rest of its site takes its slots. The catalog's leader
 *     sets and clears this.
 * @param rack the rack in which it stands at its site, or empty if that is not known
 */
public record MemberSettings(double weight, boolean draining, boolean absent, String rack) {
    public static final MemberSettings DEFAULT = new MemberSettings(1, false);

    private static final double MIN_WEIGHT = 0.01;
    private static final double MAX_WEIGHT = 100;
    private static final int MAX_RACK_LENGTH = 64;

    public MemberSettings {
        if (!(weight >= MIN_WEIGHT && weight <= MAX_WEIGHT)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "A weight lies between %s and %.0f, where 1 is an ordinary node; %s does not. To empty a node, drain it.",
                    MIN_WEIGHT,
                    MAX_WEIGHT,
                    weight);
        }
        if (rack.length() > MAX_RACK_LENGTH
                || !rack.equals(rack.strip())
                || rack.chars().anyMatch(Character::isISOControl)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "A rack's name has up to %d printable characters, and no space at either end.",
                    MAX_RACK_LENGTH);
        }
    }

    public MemberSettings(double weight, boolean draining) {
        this(weight, draining, false, "");
    }

    public MemberSettings withWeight(double other) {
        return new MemberSettings(other, draining, absent, rack);
    }

    public MemberSettings withDraining(boolean other) {
        return new MemberSettings(weight, other, absent, rack);
    }

    public MemberSettings withAbsent(boolean other) {
        return new MemberSettings(weight, draining, other, rack);
    }

    public MemberSettings withRack(String other) {
        return new MemberSettings(weight, draining, absent, other);
    }
}
