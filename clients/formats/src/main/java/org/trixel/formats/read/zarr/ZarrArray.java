package org.trixel.formats.read.zarr;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * The metadata of one Zarr array, behind an interface that hides the differences between versions 2 and 3.
 * {@link #describe} turns it into a {@link FileArray}.
 */
sealed interface ZarrArray permits ZarrV2Array, ZarrV3Array {
    JsonNode metadata();

    JsonNode dimensionNames();

    Optional<NumberType> type();

    ArrayAttributes attributesWithFill();

    /** Throws {@link UnreadableFile} if the array needs a codec that is not here. */
    FileArray.Numbers numbers(NumberType type, int rank);

    /** Empty unless it holds strings. */
    Optional<ZarrStrings.Encoding> stringEncoding();

    ZarrCodecs codecs(int rank, int itemBytes);

    ChunkFiles files();

    default FileArray describe(String group, String name) {
        int[] shape = integers(metadata().path("shape"));
        var dimensions = new ArrayList<ArrayDimension>();
        for (int axis = 0; axis < shape.length; axis++) {
            JsonNode given = dimensionNames().path(axis);
            dimensions.add(
                    given.isTextual()
                            ? ArrayDimension.named(given.asText(), shape[axis])
                            : ArrayDimension.unnamed(shape[axis], dimensions));
        }
        FileArray.Content content;
        try {
            content = type().isEmpty() ? ZarrStrings.contentOf(this, shape) : numbers(type().get(), shape.length);
        } catch (UnreadableFile e) {
            content = new FileArray.Opaque(e.getMessage());
        }
        return new FileArray(group, name, dimensions, attributesWithFill(), content);
    }

    static int[] integers(JsonNode list) {
        if (!list.isArray() || !list.valueStream().allMatch(JsonNode::isInt)) {
            throw UnreadableFile.damaged("'%s' is not a list of lengths".formatted(list));
        }
        return list.valueStream().mapToInt(JsonNode::intValue).toArray();
    }

    static int[] integers(JsonNode list, int count) {
        if (list.size() != count) {
            throw UnreadableFile.damaged("'%s' should have %d numbers".formatted(list, count));
        }
        return integers(list);
    }

    static ArrayAttributes attributesOf(JsonNode object) {
        var values = new HashMap<String, List<Object>>();
        JsonNode types = object.path(object.has("_nczarr_attr") ? "_nczarr_attr" : "_NCZARR_ATTR")
                .path("types");
        for (var entry : object.properties()) {
            JsonNode value = entry.getValue();
            Stream<JsonNode> parts = value.isArray() ? value.valueStream() : Stream.of(value);
            boolean isNested = value.isObject() || value.valueStream().anyMatch(JsonNode::isContainerNode);
            if (isNested) {
                values.put(ArrayAttributes.ASIDE + "json:" + entry.getKey(), List.of(inOrderOfKeys(value)));
            }
            values.put(
                    entry.getKey(),
                    isNested
                            ? ArrayAttributes.UNREADABLE
                            : parts.filter(part -> part.isValueNode() && !part.isNull())
                                    .<Object>map(part -> valueOf(
                                            part, types.path(entry.getKey()).asText()))
                                    .toList());
        }
        Matcher epsg = Pattern.compile(".*/EPSG/0/(\\d{1,6})")
                .matcher(object.at("/_CRS/url").asText());
        if (epsg.matches()) {
            values.put(ArrayAttributes.EPSG, List.of(Integer.valueOf(epsg.group(1))));
        }
        return new ArrayAttributes(values);
    }

    private static String inOrderOfKeys(JsonNode value) {
        if (value.isObject()) {
            return value.propertyStream()
                    .map(each -> each.getKey() + ": " + inOrderOfKeys(each.getValue()))
                    .sorted()
                    .collect(Collectors.joining(", ", "{", "}"));
        }
        return value.isArray()
                ? value.valueStream().map(each -> inOrderOfKeys(each)).collect(Collectors.joining(", ", "[", "]"))
                : value.toString();
    }

    /** netCDF-C writes the float 150 as JSON's 150, and keeps its type apart. */
    private static Object valueOf(JsonNode part, String netcdfType) {
        if (!part.isNumber()) {
            return part.asText();
        } else if (netcdfType.endsWith("f4")) {
            return part.floatValue();
        } else if (netcdfType.endsWith("f8")) {
            return part.doubleValue();
        }
        return part.numberValue();
    }

    /** None is zero, as zarr-python reads it. */
    static Number fillValue(JsonNode fill, NumberType type) {
        String text = fill.asText();
        if (fill.isNumber()) {
            return fill.numberValue();
        } else if (!fill.isTextual()) {
            return fill.asInt();
        } else if (type.isFloat() && text.matches("NaN|[-+]?Infinity")) {
            return Double.valueOf(text);
        } else if (type == NumberType.FLOAT32 && text.matches("0x\\p{XDigit}{8}")) {
            return Float.intBitsToFloat(HexFormat.fromHexDigits(text, 2, 10));
        } else if (type == NumberType.FLOAT64 && text.matches("0x\\p{XDigit}{16}")) {
            return Double.longBitsToDouble(HexFormat.fromHexDigitsToLong(text, 2, 18));
        }
        throw new UnreadableFile("its fill value '%s' is not understood. Rewrite it with a plain number", text);
    }
}
