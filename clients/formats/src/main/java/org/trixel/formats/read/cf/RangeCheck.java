package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;

/**
 * Asks about a valid range that would hide many of a variable's floats. xarray and NCO keep attributes through
 * arithmetic, so a difference or a change of units often has a range that was meant for other values.
 */
final class RangeCheck {
    private static final int MAX_PERCENT_OUTSIDE = 1;

    private RangeCheck() {}

    static void settle(List<FileArray> variables, CoordinateFrame frame, LayerReaders values, ReadingDraft draft)
            throws IOException {
        var doubts = new HashMap<String, String>();
        for (FileArray variable : variables) {
            NumberType type = variable.numbers().type();
            if (!type.isFloat()
                    || ValidRange.ofStored(variable.attributes(), type).isUnbounded()) {
                continue;
            }
            long before = values.outOfRange();
            var inside = new LongSummaryStatistics();
            values.sample(
                    variable,
                    band -> inside.accept(IntStream.range(0, band.length())
                            .filter(cell -> !Double.isNaN(band.stored(cell)))
                            .count()));
            long outside = values.outOfRange() - before;
            long all = outside + inside.getSum();
            if (100 * outside > MAX_PERCENT_OUTSIDE * all) {
                doubts.put(
                        variable.name(),
                        ("%2$d%% of the values of %1$s lie outside its valid range, which may be left over from other"
                                        + " values. If they are sound, give `--valid-range %1$s=ignored`; if they are to be"
                                        + " missing, `--valid-range %1$s=applied`")
                                .formatted(Reading.asItem(variable.name()), 100 * outside / all));
            }
        }
        // A choice for a coordinate must name it. PositionReader asks for those.
        Set<String> named = draft.settled().pairs(ReadingKey.VALID_RANGE).keySet();
        draft.settleEach(
                ReadingKey.VALID_RANGE,
                Stream.concat(
                                variables.stream(),
                                frame.arrays().filter(array -> named.contains(Reading.asItem(array.name()))))
                        .map(FileArray::name)
                        .toList(),
                doubts);
    }
}
