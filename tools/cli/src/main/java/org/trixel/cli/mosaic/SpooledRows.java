package org.trixel.cli.mosaic;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.ObjIntConsumer;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.error.TrixelException;

/**
 * Some rows of one file in a scratch file, compressed a row at a time. A mosaic is read in bands of a few rows across
 * hundreds of files, for which each file's own chunks would be decoded again and again. For one thread.
 */
final class SpooledRows implements Closeable {
    private static final int MAX_BAND_CELLS = 16 << 20;

    private final FileChannel file;
    private final int rows;
    private final int columns;
    /** Layer by layer, and row by row. */
    private final long[] starts;

    private final int[] checksums;

    SpooledRows(int layers, int rows, int columns) throws IOException {
        this.rows = rows;
        this.columns = columns;
        starts = new long[Math.multiplyExact(layers, rows) + 1];
        checksums = new int[layers * rows];
        file = FileChannel.open(
                Files.createTempFile("trixel-mosaic-", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** @param check is shown each band, with its layer */
    void fill(CellSource source, int firstRow, ObjIntConsumer<LayerValues> check) throws IOException {
        OutputStream out = Channels.newOutputStream(file);
        ByteBuffer plain = ByteBuffer.allocate(columns * Double.BYTES);
        int written = 0;
        for (int layer = 0; layer < source.schema().layerCount(); layer++) {
            int bandRows = Math.clamp(MAX_BAND_CELLS / columns, 1, rows);
            for (int first = 0; first < rows; first += bandRows) {
                TrixelException.throwIfInterrupted();
                LayerValues band = source.read(0, layer, firstRow + first, Math.min(bandRows, rows - first));
                check.accept(band, layer);
                for (int start = 0; start < band.length(); start += columns, written++) {
                    for (int column = 0; column < columns; column++) {
                        plain.putDouble(column * Double.BYTES, band.stored(start + column));
                    }
                    byte[] packed = Zstd.compress(plain.array(), 1);
                    out.write(packed);
                    checksums[written] = Hashing.crc32c().hashBytes(packed).asInt();
                    starts[written + 1] = starts[written] + packed.length;
                }
                source.recycle(band);
            }
        }
    }

    DoubleBuffer read(int layer, int row) throws IOException {
        int place = layer * rows + row;
        byte[] packed = Channels.newInputStream(file.position(starts[place]))
                .readNBytes((int) (starts[place + 1] - starts[place]));
        if (Hashing.crc32c().hashBytes(packed).asInt() != checksums[place]) {
            throw new IOException("the scratch file does not match its checksum");
        }
        return ByteBuffer.wrap(Zstd.decompress(packed, columns * Double.BYTES)).asDoubleBuffer();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
