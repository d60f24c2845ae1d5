package org.trixel.formats.read.grib;

import java.io.IOException;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;

/**
 * Presents the GRIB fields of one variable as the chunks of an array, one field to a chunk. A time, member or level
 * that has no field reads as missing.
 *
 * @param fields by their index along the dimensions before the grid's own
 */
record FieldChunks(int[] shape, Map<List<Integer>, List<GribField>> fields) implements ArrayChunks {
    static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

    @Override
    public byte @Nullable [] read(int[] index) throws IOException {
        int outer = fields.keySet().iterator().next().size();
        List<GribField> copies =
                fields.get(Arrays.stream(index, 0, outer).boxed().toList());
        if (copies == null) {
            return null;
        }
        byte[] values = copies.getFirst().values().read();
        // GFS, for one, repeats its first accumulations.
        for (GribField copy : copies.subList(1, copies.size())) {
            if (!Arrays.equals(values, copy.values().read())) {
                throw new UnreadableFile(
                        "it has different fields of %s for %s, perhaps from two forecasts. Keep one with `grib_copy`",
                        copy.name(), Calendar.STANDARD.format(copy.period().end()));
            }
        }
        return values;
    }

    @Override
    public byte[] fill() {
        return NumberType.FLOAT32.encode(Float.NaN, ORDER);
    }
}
