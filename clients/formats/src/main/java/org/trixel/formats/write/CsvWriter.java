package org.trixel.formats.write;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trixel.model.result.ResultDimension;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.result.ResultTable;

/**
 * Writes a result as CSV: a header, then a line for each group with its coordinates and its values. Numbers have the
 * fewest digits that read back as the same float64, and missing is {@code NaN}.
 */
final class CsvWriter implements TableWriter {
    /** Turning numbers into text is the slow part, so tasks of this many values share it among the cores. */
    private static final int VALUES_PER_TASK = 1 << 14;

    private static final int TASKS_AT_ONCE = 64;
    private static final int MAX_CACHED_AXIS = 1 << 16;

    /** How a formula may begin, with the full-width signs that East Asian spreadsheets take too. */
    private static final Pattern FORMULA =
            Pattern.compile("[\\t\\r\\n]|[\\p{Z}\\p{C}]*+[-=+@\\uFF0D\\uFF1D\\uFF0B\\uFF20]");

    private final OutputStream file;
    private final List<ResultLayout.Entry> entries;
    private final int[] shape;
    private final List<ResultTable.Positions> positions;
    private final List<IntFunction<String>> labels = new ArrayList<>();
    private long written;

    private CsvWriter(OutputStream file, ResultTable table) {
        this.file = file;
        this.entries = table.entries();
        this.shape = table.shape();
        this.positions = table.positions();
    }

    static CsvWriter open(Path path, ResultTable table) throws IOException {
        CsvWriter writer = new CsvWriter(new BufferedOutputStream(Files.newOutputStream(path), 1 << 16), table);
        writer.start(table);
        return writer;
    }

    @Override
    public void append(double[][] values, int from) throws IOException {
        int end = values[0].length;
        long firstGroup = written - from;
        int linesPerTask = Math.max(1, VALUES_PER_TASK / (values.length + shape.length));
        for (int round = from; round < end; round += linesPerTask * TASKS_AT_ONCE) {
            int first = round;
            List<byte[]> texts = IntStream.range(0, Math.min(TASKS_AT_ONCE, Math.ceilDiv(end - first, linesPerTask)))
                    .map(task -> first + task * linesPerTask)
                    .parallel()
                    .mapToObj(start -> lines(firstGroup, values, start, Math.min(start + linesPerTask, end)))
                    .toList();
            for (byte[] text : texts) {
                file.write(text);
            }
        }
        written += end - from;
    }

    @Override
    public void finish() throws IOException {
        close();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void start(ResultTable table) throws IOException {
        List<String> header = new ArrayList<>();
        for (ResultDimension dimension : table.dimensions()) {
            header.add(dimension.name());
            IntFunction<String> fields = dimension.texts().isEmpty()
                    ? dimension.labels()
                    : group -> quoted(dimension.texts().get(group));
            labels.add(
                    dimension.length() > MAX_CACHED_AXIS
                            ? fields
                            : IntStream.range(0, dimension.length())
                                    .mapToObj(fields)
                                    .toList()::get);
        }
        table.regionNames().ifPresent(names -> {
            int place = table.regionDimension();
            var numbers = labels.get(place);
            header.add(place + 1, ResultDimension.REGION_NAME);
            labels.set(place, region -> numbers.apply(region) + "," + quoted(names.get(region)));
        });
        positions.forEach(each -> header.add(each.name()));
        entries.forEach(entry -> header.add(entry.name()));
        file.write((String.join(",", header) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private byte[] lines(long firstGroup, double[][] values, int start, int end) {
        StringBuilder text = new StringBuilder();
        int[] position = new int[shape.length];
        for (int line = start; line < end; line++) {
            long rest = firstGroup + line;
            for (int dimension = shape.length - 1; dimension >= 0; dimension--) {
                position[dimension] = (int) (rest % shape[dimension]);
                rest /= shape[dimension];
            }
            for (int dimension = 0; dimension < shape.length; dimension++) {
                text.append(labels.get(dimension).apply(position[dimension])).append(',');
            }
            for (ResultTable.Positions each : positions) {
                int last = shape.length - 1;
                text.append(each.degrees().applyAsDouble(position[last - 1] * shape[last] + position[last]))
                        .append(',');
            }
            for (int entry = 0; entry < values.length; entry++) {
                if (entries.get(entry).isCount()) {
                    text.append((long) values[entry][line]);
                } else {
                    text.append(values[entry][line]);
                }
                text.append(entry == values.length - 1 ? '\n' : ',');
            }
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Quotes do not stop a spreadsheet from computing a field, but an apostrophe before it does. */
    private static String quoted(String text) {
        return (FORMULA.matcher(text).lookingAt() ? "\"'" : "\"") + text.replace("\"", "\"\"") + '"';
    }
}
