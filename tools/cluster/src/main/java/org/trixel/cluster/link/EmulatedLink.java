package org.trixel.cluster.link;

import java.time.Duration;

/**
 * The model of one direction of a wide-area link between two sites: a fixed delay, and a bandwidth that all connections
 * share. It computes when each packet leaves, counts the bytes, and can be cut; {@link EmulatedPipe} moves the bytes.
 * Thread-safe.
 */
final class EmulatedLink {
    static final int MIN_PACKET = 1500;

    private static final int MAX_PACKET = 64 << 10;
    private static final double PACKET_NANOS = 1e6;

    /** A sender that wakes late may use this much of the idle time behind it, or a link would never be full. */
    private static final long CREDIT_NANOS = 2_000_000;

    private final long delayNanos;
    private final long queueNanos;
    private final double nanosPerByte;
    private long freeAt = System.nanoTime();
    private long bytes;
    private boolean cut;

    /** A capacity of 0 is no limit. */
    EmulatedLink(Duration delay, double megabitsPerSecond, Duration queue) {
        this.queueNanos = queue.toNanos();
        this.delayNanos = delay.toNanos();
        this.nanosPerByte = megabitsPerSecond == 0 ? 0 : 8000 / megabitsPerSecond;
    }

    long delayNanos() {
        return delayNanos;
    }

    /** How much a connection may send in one turn: about a millisecond's worth. */
    int packetBytes() {
        return Math.clamp((long) (PACKET_NANOS / nanosPerByte), MIN_PACKET, MAX_PACKET);
    }

    /** Queues a packet behind those of all connections, and returns when its last byte will have left. */
    synchronized long depart(int length, long now) {
        bytes += length;
        freeAt = Math.max(freeAt, now - CREDIT_NANOS) + (long) (length * nanosPerByte);
        return Math.max(freeAt, now);
    }

    /** When a connection may queue its next packet: as soon as there is room, as TCP fills any buffer that it finds. */
    long roomAfter(long departure) {
        return departure - queueNanos;
    }

    synchronized void setCut(boolean cut) {
        this.cut = cut;
        notifyAll();
    }

    /** To TCP, lost packets are packets that come late: nothing passes a cut, and no one is told. */
    synchronized void awaitNotCut() throws InterruptedException {
        while (cut) {
            wait();
        }
    }

    synchronized long bytes() {
        return bytes;
    }
}
