package org.trixel.bench.check;

import java.util.List;
import java.util.random.RandomGenerator;
import org.trixel.bench.query.BenchQuery;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;

/**
 * A {@link ResultSink} that keeps a few groups of a result for later checking and discards the rest, so that it costs
 * next to nothing while a job is timed.
 */
public final class ResultSample implements ResultSink {
    private final List<CheckWindow> windows;

    public ResultSample(BenchQuery query, int windowCount, RandomGenerator random) {
        windows = CheckWindows.of(query, windowCount, random).stream()
                .map(CheckWindow::new)
                .toList();
    }

    List<CheckWindow> windows() {
        return windows;
    }

    @Override
    public void begin(ResultLayout layout) {
        windows.forEach(window -> window.find(layout));
    }

    @Override
    public void accept(ResultBlock block) {
        windows.forEach(window -> window.copy((ResultBlock.Dense) block));
    }

    @Override
    public void finish() {}

    /** Hands a result to another sink as well. */
    public ResultSink beside(ResultSink other) {
        return new ResultSink() {
            @Override
            public void begin(ResultLayout layout) {
                ResultSample.this.begin(layout);
                other.begin(layout);
            }

            @Override
            public void accept(ResultBlock block) {
                ResultSample.this.accept(block);
                other.accept(block);
            }

            @Override
            public void finish() {
                other.finish();
            }
        };
    }
}
