package org.trixel.model.result;

/** Receives a result in bounded memory. Calls come from one thread at a time. */
public interface ResultSink {
    /** Called once, first. */
    void begin(ResultLayout layout);

    /** Blocks come in any order. After a failover a group may come again, in another block, with the same values. */
    void accept(ResultBlock block);

    /** Called once, last, and only if every group has come. */
    void finish();
}
