package org.trixel.bench.check;

import java.util.List;
import java.util.random.RandomGenerator;
import org.trixel.bench.query.Query;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;

/** Keeps a few groups of a result for checking, and lets the rest pass. It costs next to nothing. */
public final class Sample implements ResultSink {
    private final List<Window> windows;

    public Sample(Query query, int windowCount, RandomGenerator random) {
        windows =
                Windows.of(query, windowCount, random).stream().map(Window::new).toList();
    }

    List<Window> windows() {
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
                Sample.this.begin(layout);
                other.begin(layout);
            }

            @Override
            public void accept(ResultBlock block) {
                Sample.this.accept(block);
                other.accept(block);
            }

            @Override
            public void finish() {
                other.finish();
            }
        };
    }
}
