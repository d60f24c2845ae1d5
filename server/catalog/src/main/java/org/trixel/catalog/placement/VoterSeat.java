package org.trixel.catalog.placement;

/** A voter's place in the Raft group. It belongs to a disk, so that a node which lost its disk is a stranger to Raft. */
public record VoterSeat(String node, String disk) {
    public static VoterSeat parse(String id) {
        int cut = id.lastIndexOf('_');
        return new VoterSeat(id.substring(0, cut), id.substring(cut + 1));
    }

    /** Its id in Raft. */
    public String id() {
        return node + "_" + disk;
    }
}
