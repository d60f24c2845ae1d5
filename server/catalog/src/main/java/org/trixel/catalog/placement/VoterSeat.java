package org.trixel.catalog.placement;

/**
 * A voter's identity in the Raft configuration: a node's name and its disk incarnation. Because the disk is part of it,
 * a node that has lost its disk is a new server to Raft, and cannot vote as if it still had its log.
 */
public record VoterSeat(String node, String disk) {
    public static VoterSeat parse(String id) {
        int cut = id.lastIndexOf('_');
        return new VoterSeat(id.substring(0, cut), id.substring(cut + 1));
    }

    /** Whether any text is the id of a seat of this node. */
    public static boolean isIdOf(String id, String node) {
        return id.contains("_") && parse(id).node().equals(node);
    }

    /** Its id in Raft. */
    public String id() {
        return node + "_" + disk;
    }
}
