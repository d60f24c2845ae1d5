package org.trixel.catalog.state;

import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.LogTail;

/** A place in the log, after which a replica has applied nothing but the records of jobs. */
public record LastChange(long term, long index, long history) {
    static LastChange at(Head head) {
        return new LastChange(head.getTerm(), head.getIndex(), head.getHistory());
    }

    /** The tail of a log that has no later change. */
    public LogTail.Builder asTail() {
        return LogTail.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setAppliedIndex(index)
                .setAppliedHistory(history);
    }
}
