package org.trixel.bench.compaction;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.synthetic.GridProduct;

/**
 * Times the same job on two datasets that hold the same cells, and checks that the answers agree. The runs alternate
 * between the datasets, so that a busy machine slows both alike. A third as many untimed runs come first, as a warm-up.
 */
public record ScanComparison(TrixelClient client, GridProduct bulk, GridProduct hourly, int repeats) {
    /** A series takes so little time that it needs more runs, to warm up and to be steady. */
    private static final int SERIES_RUNS = 4;

    /** @param agree whether every run gave the same bits */
    public record Pair(double bulkSeconds, double hourlySeconds, double ratio, boolean agree) {}

    Pair global() {
        return time("group: {degrees: 2}", 1);
    }

    Pair series() {
        return time("region: {south: 4, north: 5, west: 20, east: 21}\ngroup: {time: hour}", SERIES_RUNS);
    }

    private Pair time(String shape, int factor) {
        List<Double> ofBulk = new ArrayList<>();
        List<Double> ofHourly = new ArrayList<>();
        Set<Map<Long, List<Double>>> answers = new HashSet<>();
        for (int run = -Math.ceilDiv(repeats, 3) * factor; run < repeats * factor; run++) {
            double first = seconds(bulk, shape, answers);
            double second = seconds(hourly, shape, answers);
            if (run >= 0) {
                ofBulk.add(first);
                ofHourly.add(second);
            }
        }
        double bulkSeconds = Quantiles.median().compute(ofBulk);
        double hourlySeconds = Quantiles.median().compute(ofHourly);
        return new Pair(bulkSeconds, hourlySeconds, hourlySeconds / bulkSeconds, answers.size() == 1);
    }

    private double seconds(GridProduct rain, String shape, Set<Map<Long, List<Double>>> answers) {
        String value = rain.name() + "." + rain.variable();
        String text = "from: %s\nreuse: false\ntime: [%s, %s]\n%s\ncompute: {average: mean(%s), samples: count(%s)}\n"
                .formatted(
                        rain.name(),
                        Calendar.STANDARD.format(rain.times().start()),
                        Calendar.STANDARD.format(rain.times().end()),
                        shape,
                        value,
                        value);
        Blocks blocks = new Blocks(new ArrayList<>());
        Stopwatch watch = new Stopwatch();
        client.run(new JobText(text), OptionalLong.empty(), blocks, ProgressListener.NONE);
        double seconds = watch.elapsed().toNanos() / 1e9;
        answers.add(blocks.byGroup());
        return seconds;
    }

    private record Blocks(List<ResultBlock.Dense> all) implements ResultSink {
        @Override
        public void begin(ResultLayout layout) {}

        @Override
        public void accept(ResultBlock block) {
            all.add((ResultBlock.Dense) block);
        }

        @Override
        public void finish() {}

        Map<Long, List<Double>> byGroup() {
            Map<Long, List<Double>> groups = new HashMap<>();
            for (ResultBlock.Dense block : all) {
                IntStream.range(0, block.values()[0].length)
                        .forEach(group -> groups.put(
                                block.firstGroup() + group,
                                Arrays.stream(block.values())
                                        .map(entry -> entry[group])
                                        .toList()));
            }
            return groups;
        }
    }
}
