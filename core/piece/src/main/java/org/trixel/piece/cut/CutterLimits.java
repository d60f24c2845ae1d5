package org.trixel.piece.cut;

import java.util.function.Supplier;

/**
 * Limits the memory and processor time of a {@link PieceCutter} that shares its process with other work. A node that
 * cuts a client's streamed cells supplies one, so that the ingest takes its turn with jobs.
 */
public interface CutterLimits {
    /** For a cutter that has its process to itself. */
    CutterLimits NONE = new CutterLimits() {
        @Override
        public long bandBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public <T> T compute(Supplier<T> work) {
            return work.get();
        }
    };

    /** The most memory that one band may take as it is read, and again once it is encoded, halo copies included. */
    long bandBytes();

    /** Where encoded steps wait for the rest of their bucket. Without any, patches are only as long as the heap allows. */
    default ScratchSpace scratch() {
        return ScratchSpace.NONE;
    }

    /** Refuses a band that would take too much as it is read. A cell's values take {@code valueBytes} together. */
    default void checkFits(int cells, long valueBytes, boolean hasPositions) {
        if (cells * (valueBytes + (hasPositions ? CutBudget.BYTES_PER_POINT : 0)) > bandBytes()) {
            throw CutBudget.cellsTooLarge();
        }
    }

    /** Runs work that keeps a core busy. That work never waits for a source's {@code fetch} or for the sink. */
    <T> T compute(Supplier<T> work);
}
