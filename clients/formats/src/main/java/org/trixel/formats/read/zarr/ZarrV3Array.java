package org.trixel.formats.read.zarr;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;

/** The metadata of an array of Zarr version 3, from its file {@code zarr.json}. */
record ZarrV3Array(Path folder, JsonNode metadata) implements ZarrArray {

    @Override
    public JsonNode dimensionNames() {
        return metadata.path("dimension_names");
    }

    @Override
    public Optional<NumberType> type() {
        String name = metadata.path("data_type").asText();
        return NumberType.named(name.equals("bool") ? "uint8" : name);
    }

    /** xarray writes {@code _FillValue} apart from the fill value, and a float's as eight bytes in base 64. */
    @Override
    public ArrayAttributes attributesWithFill() {
        ArrayAttributes given = ZarrArray.attributesOf(metadata.path("attributes"));
        if (!given.has("_FillValue") && metadata.path("fill_value").isNumber()) {
            return given.with(
                    ArrayAttributes.ZARR_FILL, metadata.path("fill_value").numberValue());
        }
        String fill = given.text("_FillValue");
        if (!fill.matches("[A-Za-z0-9+/]{11}=")) {
            return given;
        }
        return given.with(
                "_FillValue",
                ByteBuffer.wrap(Base64.getDecoder().decode(fill))
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getDouble());
    }

    @Override
    public FileArray.Numbers numbers(NumberType type, int rank) {
        if (!metadata.at("/chunk_grid/name").asText().equals("regular")
                || !metadata.path("storage_transformers").isEmpty()) {
            throw new UnreadableFile("its chunks are not on a plain regular grid. Rewrite it with such chunks");
        }
        int[] shape = chunkShape(rank);
        JsonNode list = metadata.path("codecs");
        boolean isSharded = list.size() == 1 && list.at("/0/name").asText().equals("sharding_indexed");
        JsonNode sharding = list.at("/0/configuration");
        ZarrCodecs codecs = isSharded
                ? codecs(sharding.path("codecs"), ZarrArray.integers(sharding.path("chunk_shape"), rank), type.bytes())
                : codecs(rank, type.bytes());
        byte[] fill = type.encode(ZarrArray.fillValue(metadata.path("fill_value"), type), codecs.order());
        ArrayChunks chunks =
                isSharded ? sharded(shape, sharding, codecs, fill) : new PlainChunks(files(), codecs, fill);
        return new FileArray.Numbers(type, codecs.order(), chunks);
    }

    private ArrayChunks sharded(int[] shardShape, JsonNode sharding, ZarrCodecs codecs, byte[] fill) {
        int[] index = ShardedChunks.indexShape(shardShape, codecs.shape());
        ZarrCodecs indexCodecs = codecs(sharding.path("index_codecs"), index, Long.BYTES);
        boolean isIndexFirst = sharding.path("index_location").asText().equals("start");
        return new ShardedChunks(files(), codecs, indexCodecs, isIndexFirst, fill);
    }

    @Override
    public Optional<ZarrStrings.Encoding> stringEncoding() {
        JsonNode type = metadata.path("data_type");
        int length = type.at("/configuration/length_bytes").asInt();
        return switch (type.path("name").asText(type.asText())) {
            case "string" -> Optional.of(ZarrStrings.Encoding.VARIABLE_LENGTH);
            case "fixed_length_utf32" -> Optional.of(new ZarrStrings.Encoding(StandardCharsets.UTF_32LE, length));
            case "null_terminated_bytes" -> Optional.of(new ZarrStrings.Encoding(StandardCharsets.UTF_8, length));
            default -> Optional.empty();
        };
    }

    @Override
    public ZarrCodecs codecs(int rank, int itemBytes) {
        return codecs(metadata.path("codecs"), chunkShape(rank), itemBytes);
    }

    private int[] chunkShape(int rank) {
        return ZarrArray.integers(metadata.at("/chunk_grid/configuration/chunk_shape"), rank);
    }

    @Override
    public ChunkFiles files() {
        JsonNode encoding = metadata.path("chunk_key_encoding");
        JsonNode separator = encoding.at("/configuration/separator");
        return switch (encoding.path("name").asText()) {
            case "default" -> new ChunkFiles(folder, "c", separator.asText("/"));
            case "v2" -> new ChunkFiles(folder, "", separator.asText("."));
            default ->
                throw new UnreadableFile("its chunks have names of an unknown kind. Rewrite it with the default");
        };
    }

    private static ZarrCodecs codecs(JsonNode list, int[] shape, int itemBytes) {
        var codecs = new ZarrCodecs(shape, itemBytes);
        for (JsonNode codec : list) {
            String name =
                    codec.isTextual() ? codec.asText() : codec.path("name").asText();
            codecs.add(name.replaceFirst("^numcodecs\\.", ""), codec.path("configuration"));
        }
        return codecs;
    }
}
