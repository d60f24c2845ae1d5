package org.trixel.formats.read.cf;

import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.NoleapTime;
import org.trixel.model.time.TimeRange;

/**
 * Notices steps whose times are stored too coarsely to be the round ones that were meant, and rounds them once the
 * reading says so. As float32 days, 01:00 may be 00:59:46, which a job would put in the hour before.
 */
final class CoarseTimes {
    private static final long SECOND = 1000;
    private static final long MINUTE = 60 * SECOND;
    private static final long HALF_HOUR = 30 * MINUTE;
    private static final long[] ROUND_STEPS = {
        Calendar.HOUR_MILLIS, HALF_HOUR, 15 * MINUTE, 10 * MINUTE, 5 * MINUTE, MINUTE
    };

    /** How many of a track's times are looked at. */
    private static final int MAX_TRACK_TIMES = 4096;

    private final long[] times;

    /** How far each time may be from the one that was meant, in milliseconds. */
    private final double[] slack;

    private CoarseTimes(TimeCoordinates time, int maxTimes, ChunkCache cache) throws IOException {
        ArrayPlane plane = ArrayPlane.oneColumn(time.dimensions());
        var columns = new ArrayList<LayerValues>();
        for (FileArray array : time.arrays()) {
            columns.add(new PlaneReader(array, plane, cache).read(Map.of(), 0, Math.min(maxTimes, plane.rows())));
        }
        // Zero is a multiple of every step, so a missing time raises no doubt.
        times = LongStream.of(time.times(columns))
                .map(each -> each == TimeUnits.NONE ? 0 : each)
                .toArray();
        slack = new double[times.length];
        List<Double> unitMillis = switch (time) {
            case TimeCoordinates.Elapsed elapsed -> List.of(elapsed.units().unitMillis());
            case TimeCoordinates.AfterReference after ->
                List.of(after.reference().units().unitMillis(), after.unitMillis());
            case TimeCoordinates.DateFields _, TimeCoordinates.OrdinalFields _ -> List.of();
        };
        for (int part = 0; part < unitMillis.size(); part++) {
            FileArray array = time.arrays().get(part);
            if (array.numbers().type().isFloat()) {
                addSlack(columns.get(part), unitMillis.get(part));
            }
        }
    }

    /** @param asks false for a dataset from before readings, whose earlier steps were stored as they came */
    static FileIngestUnits settle(
            CoordinateFrame frame, FileIngestUnits fileUnits, boolean asks, ReadingDraft draft, ChunkCache cache)
            throws IOException {
        Optional<String> step = draft.settled().get(ReadingKey.ROUND_TIMES);
        boolean isTrackToAskAbout = asks && frame.isSwath() && step.isEmpty();
        if (!(fileUnits.areTimeSteps() || isTrackToAskAbout)
                || frame.time().isEmpty()
                || step.equals(Optional.of("none"))) {
            return fileUnits;
        }
        var coarse = new CoarseTimes(frame.time().get(), frame.isSwath() ? MAX_TRACK_TIMES : Integer.MAX_VALUE, cache);
        Calendar calendar = frame.time().get().calendar();
        if (step.isPresent()) {
            return coarse.roundedTo(stepOf(draft.settled()), fileUnits, frame);
        }
        if (asks && (!frame.isSwath() || coarse.lieOnSteps())) {
            coarse.doubt(frame.timeNames(), calendar)
                    .ifPresent(doubt -> draft.ask(
                            doubt, ReadingKey.ROUND_TIMES, coarse.likelyStep().orElse(Reading.OPEN)));
        }
        return fileUnits;
    }

    /** The milliseconds to whose multiples the reading rounds times. */
    static long stepOf(Reading reading) {
        return reading.get(ReadingKey.ROUND_TIMES)
                .filter(step -> !step.equals("none"))
                .map(step -> Math.max(1, Durations.parse(step).toMillis()))
                .orElse(1L);
    }

    /** A buoy reports on the hour, but a satellite at any time, so a track's times must be too round for chance. */
    private boolean lieOnSteps() {
        double widest = 2 * Doubles.max(slack);
        long count = LongStream.of(times).filter(time -> time != 0).distinct().count();
        return likelyLength().stream().anyMatch(length -> Math.pow(widest / length, (double) count) < 1e-4);
    }

    /** Tools that join files widen float32 days to float64, and the error stays. */
    private static boolean wereFloats(LayerValues values, double unitMillis) {
        double[] days = IntStream.range(0, values.length())
                .mapToDouble(values::stored)
                .filter(Double::isFinite)
                .toArray();
        return unitMillis >= Calendar.DAY_MILLIS
                && DoubleStream.of(days).allMatch(day -> (float) day == day)
                && DoubleStream.of(days).anyMatch(day -> day * 64 % 1 != 0);
    }

    private void addSlack(LayerValues values, double unitMillis) {
        boolean areFloats = values instanceof LayerValues.Floats || wereFloats(values, unitMillis);
        double ofDecimals = slackOfDecimals(values, unitMillis);
        for (int step = 0; step < times.length; step++) {
            double ofType = areFloats && Double.isFinite(values.stored(step))
                    ? Math.ulp((float) values.stored(step))
                            / 2
                            * Math.abs(values.packing().scale())
                            * unitMillis
                    : 0;
            slack[step] += Math.max(ofType, ofDecimals);
        }
    }

    /** Days that were once written as text, such as 0.0417 and 0.0833. It counts only if it explains every step. */
    private double slackOfDecimals(LayerValues values, double unitMillis) {
        if (unitMillis < Calendar.DAY_MILLIS || times.length < 3) {
            return 0;
        }
        int decimals = IntStream.range(0, times.length)
                .mapToDouble(values::stored)
                .filter(Double::isFinite)
                .mapToObj(days ->
                        values instanceof LayerValues.Floats ? Float.toString((float) days) : Double.toString(days))
                .mapToInt(digits -> new BigDecimal(digits).scale())
                .max()
                .orElse(0);
        double half = Math.pow(10, -decimals) / 2 * unitMillis;
        boolean explains = LongStream.of(times).allMatch(time -> Math.abs(time - round(time, HALF_HOUR)) <= half + 1);
        return decimals >= 3 && explains ? half : 0;
    }

    /** Any error matters where it may cross into another hour. Elsewhere, a second does, if all the steps are round. */
    private Optional<String> doubt(String source, Calendar calendar) {
        boolean areAllRound = likelyStep().isPresent();
        for (int index = 0; index < times.length; index++) {
            int step = index;
            long meant = LongStream.of(ROUND_STEPS)
                    .filter(length -> mayBeMultiple(step, length))
                    .map(length -> round(times[step], length))
                    .findFirst()
                    .orElse(times[step]);
            boolean isRound = times[step] % HALF_HOUR == 0 && slack[step] < HALF_HOUR;
            long error = Math.abs(meant - times[step]);
            if (!isRound && (meant % Calendar.HOUR_MILLIS == 0 ? error > 0 : error >= SECOND && areAllRound)) {
                return Optional.of(
                        ("its times, %s, are too coarse for their step: with the precision that they are stored"
                                        + " in, %s may mean %s. %s, or `--round-times none` to take them as they are")
                                .formatted(
                                        source,
                                        calendar.format(times[step]),
                                        calendar.format(meant),
                                        likelyStep()
                                                .map("Give `--round-times %s` to round them"::formatted)
                                                .orElse("Write them as float64")));
            }
        }
        return Optional.empty();
    }

    private Optional<String> likelyStep() {
        return likelyLength().stream().mapToObj(Durations::format).findFirst();
    }

    private OptionalLong likelyLength() {
        return LongStream.of(ROUND_STEPS)
                .filter(length -> IntStream.range(0, times.length)
                        .allMatch(step -> mayBeMultiple(step, length) && 2 * slack[step] < length))
                .findFirst();
    }

    private boolean mayBeMultiple(int step, long length) {
        return Math.abs(times[step] - round(times[step], length)) <= slack[step] + 0.5;
    }

    /** Bounds may lie half way between the steps. */
    private FileIngestUnits roundedTo(long length, FileIngestUnits fileUnits, CoordinateFrame frame) {
        Calendar calendar = frame.calendar();
        var steps = new ArrayList<IngestUnit>();
        for (int step = 0; step < times.length; step++) {
            double reach = Math.max(2 * slack[step], length / 10.0);
            if (Math.abs(times[step] - round(times[step], length)) > reach) {
                throw new UnreadableFile(
                        "its time %s is too far from a multiple of %s to be one. Give --round-times a shorter step, or 'none'",
                        calendar.format(times[step]), Durations.format(length));
            }
            LongUnaryOperator rounded = end -> LongStream.of(length, Math.ceilDiv(length, 2))
                    .map(each -> round(end, each))
                    .filter(near -> Math.abs(near - end) <= reach)
                    .findFirst()
                    .orElse(end);
            TimeRange bounds = ((IngestUnit.Step) fileUnits.units().get(step)).bounds();
            LongUnaryOperator kept = time -> inCalendar(time, frame.isNoleap());
            steps.add(new IngestUnit.Step(
                    kept.applyAsLong(round(times[step], length)),
                    FileIngestUnits.between(
                            kept.compose(rounded).applyAsLong(bounds.start()),
                            kept.compose(rounded).applyAsLong(bounds.end()))));
        }
        return new FileIngestUnits(fileUnits.timing(), steps);
    }

    /** A {@code noleap} time that was rounded up to the end of 28 February is the start of 1 March. */
    static long inCalendar(long rounded, boolean isNoleap) {
        return isNoleap ? NoleapTime.plus(rounded, 0) : rounded;
    }

    static long round(long time, long length) {
        return Math.floorDiv(time + length / 2, length) * length;
    }
}
