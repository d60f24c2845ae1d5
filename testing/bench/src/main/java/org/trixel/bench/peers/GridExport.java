package org.trixel.bench.peers;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import org.trixel.model.time.Calendar;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.GridProduct;
import org.trixel.synthetic.SyntheticArchive;

/**
 * Exports the synthetic grids for the scripts in {@code testing/bench/peers}, so that the other systems get the same
 * data. {@code GridExport SEED DEGREES DATASET DAY} writes that day to standard output, as little-endian floats by
 * hour, row and column.
 */
public final class GridExport {
    private GridExport() {}

    static void main(String[] arguments) throws IOException {
        int day = Integer.parseInt(arguments[3]);
        var spec = new ArchiveSpec(Integer.parseInt(arguments[0]), Double.parseDouble(arguments[1]), day + 1, 1, 10, 0);
        GridProduct product = named(arguments[2], new SyntheticArchive(spec, ""));
        long end = product.times().end();
        ByteBuffer bytes = ByteBuffer.allocateDirect(Float.BYTES * (int) product.cellsAnHour())
                .order(ByteOrder.LITTLE_ENDIAN);
        try (var stream = new FileOutputStream(FileDescriptor.out)) {
            FileChannel output = stream.getChannel();
            for (long hour = end - Calendar.DAY_MILLIS; hour < end; hour += Calendar.HOUR_MILLIS) {
                bytes.clear().asFloatBuffer().put(product.valuesAt(hour));
                while (bytes.hasRemaining()) {
                    output.write(bytes);
                }
            }
        }
    }

    private static GridProduct named(String name, SyntheticArchive archive) {
        return archive.grids().stream()
                .filter(grid -> grid.name().equals(name))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("There is no synthetic grid called " + name));
    }
}
