package org.trixel.bench.tail;

import java.util.Locale;

/** The conditions under which the mix is timed, in the order in which they come. */
public enum TailPhase {
    /** Small jobs alone. */
    IDLE,
    MIX,
    /** Each node may cache a quarter of its data. */
    BEYOND_MEMORY,
    /** Three times the large jobs, and three times the small ones. */
    TRIPLE,
    /** Every job is sent to the first site, which must offload work to the others. */
    ONE_SITE,
    /** Beside the mix, one user sends more large jobs to one node than its queue takes. */
    FLOOD,
    /** The catalog's leader, which also scans and has clients, freezes as the timing begins. */
    FREEZE,
    /** Likewise, it is killed. */
    KILL,
    /** Beside the mix, a node that does not lead runs at a sixth of its speed. */
    SLOW,
    /** Small jobs alone, at four times their rate. The phases that follow have this load too. */
    LIGHT,
    /** A node that does not lead freezes. */
    FROZEN,
    /** A node that does not lead is stopped, and started again at once. */
    RESTARTED,
    /** The catalog's leader is killed. */
    LEADERLESS;

    /** The others can run on any federation. */
    public boolean needsLocalNodes() {
        return switch (this) {
            case IDLE, MIX, TRIPLE, ONE_SITE, FLOOD, LIGHT -> false;
            case BEYOND_MEMORY, FREEZE, KILL, SLOW, FROZEN, RESTARTED, LEADERLESS -> true;
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
