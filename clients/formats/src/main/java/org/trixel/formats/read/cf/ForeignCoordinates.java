package org.trixel.formats.read.cf;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.FloatArrayPool;
import org.trixel.model.cells.LayerValues;

/** Restates in CF's terms positions in radians, as unstructured grids have them, and CDO's absolute times. */
final class ForeignCoordinates {
    private static final Pattern RADIANS = Pattern.compile("(?i)rad(ians?)?");

    /** As ICON and MPAS name them. */
    private static final Pattern POSITION_NAME =
            Pattern.compile("(?i)[cev]?(?:(lat)(?:itude)?|lon(?:gitude)?)(?:Cell|Edge|Vertex)?");

    private static final String ABSOLUTE_DAYS = "day as %Y%m%d.%f";

    /** As float32, a right angle is this many degrees past the pole at most. */
    private static final double POLE_ROUNDING = 1e-5;

    private ForeignCoordinates() {}

    static List<FileArray> restate(List<FileArray> arrays) {
        Map<String, String> absoluteCalendars = new HashMap<>();
        for (FileArray array : arrays) {
            if (array.content() instanceof FileArray.Numbers
                    && array.attributes().text("units").equals(ABSOLUTE_DAYS)) {
                String calendar = array.attributes().text("calendar");
                absoluteCalendars.put(array.group() + array.name(), calendar);
                absoluteCalendars.put(array.group() + array.attributes().text("bounds"), calendar);
            }
        }
        return arrays.stream()
                .map(array -> {
                    if (!(array.content() instanceof FileArray.Numbers)) {
                        return array;
                    }
                    String calendar = absoluteCalendars.get(array.group() + array.name());
                    return calendar == null ? asPosition(array) : asElapsed(array, FileCalendar.named(calendar));
                })
                .toList();
    }

    private static FileArray asPosition(FileArray array) {
        String declared = CoordinateRole.standardName(array);
        if (!RADIANS.matcher(array.attributes().text("units")).matches()) {
            return array;
        }
        Matcher name = POSITION_NAME.matcher(declared.isEmpty() ? array.name() : declared);
        if (!name.matches()) {
            return array;
        }
        return name.group(1) == null
                ? mapped(array, "degrees_east", radians -> degrees(array, radians, 720))
                : mapped(array, "degrees_north", radians -> degrees(array, radians, 90));
    }

    private static double degrees(FileArray array, double radians, double limit) {
        double degrees = Math.toDegrees(radians);
        if (Math.abs(degrees) > limit + POLE_ROUNDING) {
            throw new UnreadableFile(
                    "%s says that it is in radians, but has the value %s. Correct its units", array.path(), radians);
        }
        return Math.clamp(degrees, -limit, limit);
    }

    private static FileArray asElapsed(FileArray array, FileCalendar calendar) {
        if (array.numbers().type() != NumberType.FLOAT64) {
            return array;
        }
        long epoch = calendar.startOf(1970, 1, 1).orElseThrow();
        return mapped(array, "seconds since 1970-01-01", absolute -> {
            int date = (int) absolute;
            long midnight = calendar.startOf(date / 10_000, date / 100 % 100, date % 100)
                    .orElseThrow(() -> new UnreadableFile(
                            "%s holds %d, which is no date of its calendar. Correct it", array.path(), date));
            // CDO keeps whole seconds, and beside the date a float64 holds only a third of a millisecond.
            return (midnight - epoch) / 1000.0 + Math.rint((absolute - date) * 86_400);
        });
    }

    /** An array of float64, with the function of each value that is not missing. */
    private static FileArray mapped(FileArray array, String units, DoubleUnaryOperator function) {
        ArrayAttributes attributes = array.attributes()
                .without("scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned")
                .without("valid_range", "valid_min", "valid_max", "actual_range")
                .with("units", units);
        return new FileArray(
                array.group(),
                array.name(),
                array.dimensions(),
                attributes,
                new FileArray.Numbers(NumberType.FLOAT64, ByteOrder.BIG_ENDIAN, new MappedChunks(array, function)));
    }

    private static final class MappedChunks implements ArrayChunks {
        private final FileArray source;
        private final DoubleUnaryOperator function;

        MappedChunks(FileArray source, DoubleUnaryOperator function) {
            this.source = source;
            this.function = function;
        }

        @Override
        public int[] shape() {
            return source.numbers().chunks().shape();
        }

        /** What overhangs the array may be anything, so only the part within it is read. */
        @Override
        public byte[] read(int[] index) throws IOException {
            ArrayChunks stored = source.numbers().chunks();
            byte[] chunk = stored.read(index);
            LayerValues values =
                    new ValueDecoder(source).decode(chunk == null ? stored.fill() : chunk, new FloatArrayPool());
            ByteBuffer mapped = ByteBuffer.allocate(ArrayChunks.bytesOf(shape(), Double.BYTES));
            int[] lengths = source.shape();
            for (int at = 0; mapped.hasRemaining(); at++) {
                double value = isWithin(lengths, index, at) ? values.value(chunk == null ? 0 : at) : Double.NaN;
                mapped.putDouble(Double.isNaN(value) ? value : function.applyAsDouble(value));
            }
            return mapped.array();
        }

        private boolean isWithin(int[] lengths, int[] index, int at) {
            int[] shape = shape();
            int rest = at;
            for (int axis = shape.length - 1; axis >= 0; axis--) {
                if (index[axis] * shape[axis] + rest % shape[axis] >= lengths[axis]) {
                    return false;
                }
                rest /= shape[axis];
            }
            return true;
        }

        @Override
        public byte[] fill() {
            throw new IllegalStateException("Every chunk is computed");
        }
    }
}
