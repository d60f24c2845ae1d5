package org.trixel.formats.read.zarr;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;

/** The metadata of an array of Zarr version 2, from its files {@code .zarray} and {@code .zattrs}. */
record ZarrV2Array(Path folder, JsonNode metadata, JsonNode attributes) implements ZarrArray {
    private static final float NETCDF_DEFAULT_FILL = 9.96921e36f;

    @Override
    public JsonNode dimensionNames() {
        return attributes.path("_ARRAY_DIMENSIONS");
    }

    @Override
    public Optional<NumberType> type() {
        String dtype = metadata.path("dtype").asText();
        if (!dtype.matches("[<>|][biuf][1248]")) {
            return Optional.empty();
        }
        String kind = dtype.charAt(1) == 'f' ? "float" : dtype.charAt(1) == 'i' ? "int" : "uint";
        return NumberType.named(kind + 8 * (dtype.charAt(2) - '0'));
    }

    /** xarray and GDAL keep {@code _FillValue} as the fill value. But 0 is Zarr's own default, and 1 that of "ones". */
    @Override
    public ArrayAttributes attributesWithFill() {
        ArrayAttributes given = typedAttributes();
        JsonNode fill = metadata.path("fill_value");
        // netCDF-C writes only six digits of its default fill. Unwritten chunks hold those, and written ones all
        // digits.
        if (fill.floatValue() == NETCDF_DEFAULT_FILL) {
            var marks = new ArrayList<>(given.values().getOrDefault("missing_value", List.of()));
            marks.addAll(List.of(fill.doubleValue(), (double) NETCDF_DEFAULT_FILL));
            return given.overriddenBy(new ArrayAttributes(Map.of("missing_value", marks)));
        }
        if (given.has("_FillValue") || !(fill.isNumber() || fill.isTextual())) {
            return given;
        }
        if (fill.isTextual()) {
            return given.with("_FillValue", fill.asText());
        }
        ArrayAttributes marked = given.with(ArrayAttributes.ZARR_FILL, fill.numberValue());
        return fill.asDouble() == 0 || fill.asDouble() == 1 ? marked : marked.with("_FillValue", fill.numberValue());
    }

    private ArrayAttributes typedAttributes() {
        ArrayAttributes given = ZarrArray.attributesOf(attributes);
        boolean isPacked = type().filter(type -> !type.isFloat()).isPresent()
                && (given.has("scale_factor") || given.has("add_offset"));
        boolean hasWholeFloatBound = Stream.of("valid_range", "valid_min", "valid_max")
                .filter(name -> attributes.path(name).isIntegralNumber()
                        || attributes.path(name).valueStream().anyMatch(JsonNode::isIntegralNumber))
                .anyMatch(name -> given.values().getOrDefault(name, List.of()).stream()
                        .allMatch(bound -> bound instanceof Float || bound instanceof Double));
        return isPacked && hasWholeFloatBound
                ? given.with(ArrayAttributes.MISREAD, "tested the valid range on the packed numbers")
                : given;
    }

    @Override
    public FileArray.Numbers numbers(NumberType type, int rank) {
        ByteOrder order =
                metadata.path("dtype").asText().startsWith(">") ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN;
        byte[] fill = type.encode(ZarrArray.fillValue(metadata.path("fill_value"), type), order);
        return new FileArray.Numbers(type, order, new PlainChunks(files(), codecs(rank, type.bytes()), fill));
    }

    @Override
    public Optional<ZarrStrings.Encoding> stringEncoding() {
        String dtype = metadata.path("dtype").asText();
        if (dtype.matches("(<U|\\|S)[1-9]\\d{0,3}")) {
            int length = Integer.parseInt(dtype.substring(2));
            return Optional.of(
                    dtype.startsWith("<U")
                            ? new ZarrStrings.Encoding(StandardCharsets.UTF_32LE, Integer.BYTES * length)
                            : new ZarrStrings.Encoding(StandardCharsets.UTF_8, length));
        }
        return metadata.at("/filters/0/id").asText().equals("vlen-utf8")
                ? Optional.of(ZarrStrings.Encoding.VARIABLE_LENGTH)
                : Optional.empty();
    }

    @Override
    public ZarrCodecs codecs(int rank, int itemBytes) {
        var codecs = new ZarrCodecs(ZarrArray.integers(metadata.path("chunks"), rank), itemBytes);
        if (metadata.path("order").asText().equals("F")) {
            codecs.transpose(
                    IntStream.range(0, rank).map(axis -> rank - 1 - axis).toArray());
        }
        Stream.concat(metadata.path("filters").valueStream(), Stream.of(metadata.path("compressor")))
                .filter(JsonNode::isObject)
                .forEach(codec -> codecs.add(codec.path("id").asText(), codec));
        return codecs;
    }

    @Override
    public ChunkFiles files() {
        return new ChunkFiles(folder, "", metadata.path("dimension_separator").asText("."));
    }
}
