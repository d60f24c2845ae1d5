package org.trixel.model.result;

/**
 * Where a client puts a result as it streams in, such as a writer of NetCDF files. The result comes a block at a time,
 * so it need not fit in memory. Calls come from one thread at a time.
 */
public interface ResultSink {
    /** For a result that is wanted only for its report. */
    ResultSink NONE = new ResultSink() {
        @Override
        public void begin(ResultLayout layout) {}

        @Override
        public void accept(ResultBlock block) {}

        @Override
        public void finish() {}
    };

    /** Called once, first. */
    void begin(ResultLayout layout);

    /** Blocks come in any order. After a failover a group may come again, in another block, with the same values. The sink
     * may keep the block, so its arrays must not change afterwards. */
    void accept(ResultBlock block);

    /** Called once, last, and only if every group has come. */
    void finish();
}
