package org.trixel.simulation.scenario;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.client.ChunksReport;
import org.trixel.client.JobReport;
import org.trixel.client.TrixelClient;
import org.trixel.model.result.JobId;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;
import org.trixel.simulation.world.World;

/** Fetches a result by naming its chunks, a few at a time, in any order and from any nodes, and joins them into one. */
final class ChunkByChunk implements ResultSink {
    private final World world;
    private final ResultSink whole;
    private boolean hasBegun;

    ChunkByChunk(World world, ResultSink whole) {
        this.world = world;
        this.whole = whole;
    }

    JobReport fetch(JobId job, Supplier<TrixelClient> clients) {
        Function<List<Integer>, ChunksReport> ask = chunks -> {
            try (TrixelClient client = clients.get()) {
                return client.chunks(job, chunks, this);
            }
        };
        ChunksReport none = ask.apply(List.of());
        List<Integer> order = world.dice()
                .shuffled(IntStream.range(0, none.chunkCount()).boxed().toList());
        long cells = none.report().cellsScanned();
        Map<String, Long> unmatched = new TreeMap<>();
        for (List<Integer> some : Lists.partition(order, world.dice().between(1, 4))) {
            JobReport part = ask.apply(some).report();
            cells += part.cellsScanned();
            part.unmatched().forEach((alias, count) -> unmatched.merge(alias, count, Long::sum));
        }
        whole.finish();
        if (order.size() > 1) {
            world.count("result fetched in named chunks");
        }
        return new JobReport(
                job,
                none.report().snapshot(),
                none.report().snapshotId(),
                cells,
                unmatched,
                none.report().usage(),
                List.of());
    }

    @Override
    public void begin(ResultLayout layout) {
        if (!hasBegun) {
            hasBegun = true;
            whole.begin(layout);
        }
    }

    @Override
    public void accept(ResultBlock block) {
        whole.accept(block);
    }

    @Override
    public void finish() {}
}
