package org.trixel.node.rpc;

/** Picks variants of the scatter by a job's user, or else by its id, so that they can be timed in turn on the same nodes. */
public record Trial(String letters) {
    public static Trial of(String user, String job) {
        int at = user.lastIndexOf("x_");
        return new Trial(at >= 0 ? user.substring(at + 2) : job.charAt(0) < '8' ? "h" : "");
    }

    public boolean has(String letter) {
        return letters.contains(letter);
    }
}
