package org.trixel.bench.peers;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultSink;

/**
 * A {@link ResultSink} that collects a whole result in memory, by time, latitude and longitude, as the systems that
 * Trixel is compared with do.
 */
final class HeldResult implements ResultSink {
    private double[][] entries = {};

    @Override
    public void begin(ResultLayout layout) {
        int groups = layout.axes().stream().mapToInt(HeldResult::length).reduce(1, Math::multiplyExact);
        entries = new double[layout.entries().size()][groups];
    }

    @Override
    public void accept(ResultBlock block) {
        int first = Math.toIntExact(((ResultBlock.Dense) block).firstGroup());
        for (int entry = 0; entry < entries.length; entry++) {
            double[] values = block.values()[entry];
            System.arraycopy(values, 0, entries[entry], first, values.length);
        }
    }

    @Override
    public void finish() {}

    /** As little-endian doubles, one entry after another. */
    void save(Path file) throws IOException {
        double[] all = Arrays.stream(entries).flatMapToDouble(Arrays::stream).toArray();
        ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * all.length).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asDoubleBuffer().put(all);
        Files.write(file, bytes.array());
    }

    private static int length(ResultAxis axis) {
        return switch (axis) {
            case ResultAxis.Time time -> time.starts().length;
            case ResultAxis.Latitude latitude -> latitude.degrees().length;
            case ResultAxis.Longitude longitude -> longitude.degrees().length;
            case ResultAxis.Regions regions -> regions.names().size();
            case ResultAxis.Cycle _, ResultAxis.Curvilinear _, ResultAxis.Values _, ResultAxis.Sparse _ ->
                throw new IllegalArgumentException("No job of this benchmark groups by " + axis);
        };
    }
}
