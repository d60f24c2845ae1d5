package org.trixel.formats.read.cf;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.dataset.FileDescription;

/**
 * Gathers a file's {@link FileDescription}: the attributes of the file, its groups and the variables that are stored, and its
 * single values. It judges none of them, and leaves out only those that the reading takes for a packing.
 */
record FileDescriber(
        ArrayFile file, ArrayDirectory directory, CoordinateFrame frame, PackingChoice packing, ChunkCache cache) {
    FileDescription describe(List<FileArray> variables) throws IOException {
        Map<String, String> said = new HashMap<>();
        file.groupAttributes().get().forEach((group, attributes) -> add(group.substring(1), attributes, said));
        for (FileArray variable : variables) {
            add(variable.name(), variable.attributes(), said);
        }
        for (FileArray array : directory.all()) {
            if (ScalarCoordinates.isSingleValue(array, frame)
                    && !array.attributes().has("grid_mapping_name")
                    && !packing.names().contains(array.name())
                    && frame.time().stream().noneMatch(time -> time.arrays().contains(array))) {
                // A forecast's start is often 0, in units of time since itself.
                said.put(
                        array.path(),
                        (valueOf(array) + " " + array.attributes().text("units").replaceFirst("[ T]00:00:00$", ""))
                                .trim());
            }
        }
        return FileDescription.of(said);
    }

    private void add(String owner, ArrayAttributes given, Map<String, String> said) {
        ArrayAttributes attributes = given.withAsides();
        for (String name : attributes.readableNames()) {
            // Those with a slash are the readers' own notes.
            if (!name.startsWith("/") && !packing.names().contains(name)) {
                said.put(
                        owner + ":" + name,
                        attributes.values().getOrDefault(name, List.of()).stream()
                                .map(FileDescriber::textOf)
                                .collect(Collectors.joining(" ")));
            }
        }
    }

    private String valueOf(FileArray scalar) throws IOException {
        try {
            if (scalar.content() instanceof FileArray.Text text) {
                return textOf(text.value().get());
            }
            double value = PlaneReader.readAll(scalar, ArrayPlane.oneColumn(scalar.dimensions()), cache)
                    .value(0);
            return scalar.numbers().type() == NumberType.FLOAT32 ? textOf((float) value) : textOf(value);
        } catch (UnreadableFile _) {
            // Nothing says that the cells depend on it.
            return "unreadable";
        }
    }

    /** A number is written as its shortest decimal, so that it is the same in every type. */
    private static String textOf(Object value) {
        return value instanceof Number number && Double.isFinite(number.doubleValue())
                ? new BigDecimal(number.toString()).stripTrailingZeros().toPlainString()
                : value.toString().trim();
    }
}
