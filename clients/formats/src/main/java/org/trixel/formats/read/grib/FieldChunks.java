package org.trixel.formats.read.grib;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;
import ucar.unidata.io.RandomAccessFile;

/**
 * Presents the GRIB fields of one variable as the chunks of an array, one field to a chunk. A time, member or level
 * that has no field reads as missing.
 *
 * @param fields by their index along the dimensions before the grid's two
 */
record FieldChunks(RandomAccessFile input, int[] shape, Map<List<Integer>, List<GribField>> fields)
        implements ArrayChunks {
    static final ByteOrder ORDER = ByteOrder.nativeOrder();

    @Override
    public byte @Nullable [] read(int[] index) throws IOException {
        List<GribField> copies =
                fields.get(Arrays.stream(index, 0, index.length - 2).boxed().toList());
        if (copies == null) {
            return null;
        }
        float[] values = copies.getFirst().values().read(input);
        // GFS, for one, repeats its first accumulations.
        for (GribField copy : copies.subList(1, copies.size())) {
            if (!Arrays.equals(values, copy.values().read(input))) {
                throw new UnreadableFile(
                        "it has different fields of %s for %s, perhaps from two forecasts. Keep one with `grib_copy`",
                        copy.name(), Calendar.STANDARD.format(copy.period().end()));
            }
        }
        ByteBuffer bytes = ByteBuffer.allocate(values.length * Float.BYTES).order(ORDER);
        bytes.asFloatBuffer().put(values);
        return bytes.array();
    }

    @Override
    public byte[] fill() {
        return NumberType.FLOAT32.encode(Float.NaN, ORDER);
    }
}
