package org.trixel.node.scheduler;

/** One job's claim on this node's cores and memory. */
public final class Share {
    private static final long SMALL_JOB_CELLS = 120_000_000;

    final Kind kind;
    final Account account = new Account();
    private final String user;

    public Share(String user, long jobCells) {
        this(user, jobCells <= SMALL_JOB_CELLS ? Kind.SMALL : Kind.LARGE);
    }

    Share(String user, Kind kind) {
        this.user = user;
        this.kind = kind;
    }

    public String user() {
        return user;
    }

    public boolean isSmall() {
        return kind == Kind.SMALL;
    }
}
