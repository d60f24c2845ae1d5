package org.trixel.node.query.scan;

import java.time.Duration;

/**
 * Batching: decides how many tiles share a lane's turn on a core, since each turn wakes two threads, whose caches are cold. It
 * goes by the time and the memory that the last turn took. Cells are no guide: a series reads one of each patch. Used by one
 * thread at a time.
 */
final class TurnSizer {
    private static final Duration SHORT_TURN = Duration.ofMillis(2);

    /** Nobody waits for one tile of a large job. Among many nodes a call has about two, which then take one turn. */
    private static final Duration LONG_TURN = Duration.ofMillis(16);

    private static final int TILES_OF_A_FIRST_LONG_TURN = 2;
    private static final int MAX_TILES = 16;
    private static final int MIN_TURNS_A_CORE = 4;

    /** The tiles of a turn are all in memory together. */
    private static final long MAX_BYTES = 2 << 20;

    private final Duration length;
    private final int cores;
    private boolean mayShare;
    private volatile int nextTiles;
    private long bytesBefore;
    private boolean isShared;

    TurnSizer(boolean mayShare, int cores, boolean isSmallJob) {
        this.mayShare = mayShare;
        this.cores = cores;
        length = isSmallJob ? SHORT_TURN : LONG_TURN;
        nextTiles = isSmallJob ? 1 : TILES_OF_A_FIRST_LONG_TURN;
    }

    /** Before a turn's first tile is loaded. */
    void begin(long bytesHeld) {
        bytesBefore = bytesHeld;
        isShared = false;
    }

    /**
     * Guided self-scheduling: turns shrink as the tiles run out, so that the cores end together.
     *
     * @param tiles of the turn so far
     * @param tilesLeft that no lane has taken
     */
    boolean hasRoom(int tiles, int tilesLeft, long bytesHeld) {
        int fairTiles = cores == 1 ? MAX_TILES : (tiles + tilesLeft) / (MIN_TURNS_A_CORE * cores);
        return mayShare
                && tilesLeft > 0
                && tiles < Math.min(nextTiles, fairTiles)
                && bytesHeld - bytesBefore < MAX_BYTES;
    }

    /** Before a further tile is loaded. */
    void share() {
        isShared = true;
    }

    /** From now on, a lack of memory is not for having shared the turn. */
    void scanned() {
        isShared = false;
    }

    void tookTime(int tiles, Duration took) {
        nextTiles = Math.clamp(length.toNanos() * tiles / Math.max(1, took.toNanos()), 1, MAX_TILES);
    }

    void tookMemory(int tiles, long bytesHeld) {
        nextTiles = Math.clamp(MAX_BYTES * tiles / Math.max(1, bytesHeld - bytesBefore), 1, nextTiles);
    }

    /** For a lane that is run again. */
    void startSmall() {
        nextTiles = 1;
    }

    /** Returns whether the last tiles shared a turn, so that each may fit in memory alone. */
    boolean stopSharing() {
        boolean wasShared = isShared;
        isShared = false;
        mayShare = false;
        return wasShared;
    }
}
