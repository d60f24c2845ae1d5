package org.trixel.formats.read.zarr;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import org.trixel.formats.read.array.Attributes;
import org.trixel.formats.read.array.Chunks;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.Unreadable;

/** An array's {@code zarr.json}. */
record Version3Array(Path folder, JsonNode metadata) implements ZarrArray {

    @Override
    public JsonNode dimensionNames() {
        return metadata.path("dimension_names");
    }

    @Override
    public Optional<NumberType> type() {
        String name = metadata.path("data_type").asText();
        return NumberType.named(name.equals("bool") ? "uint8" : name);
    }

    /** The fill value only fills. xarray writes {@code _FillValue} apart, and a float's as eight bytes in base 64. */
    @Override
    public Attributes attributes(boolean isAxis) {
        Attributes given = ZarrArray.attributesOf(metadata.path("attributes"));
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
            throw new Unreadable("its chunks are not on a plain regular grid. Rewrite it with such chunks");
        }
        int[] shape = ZarrArray.integers(metadata.at("/chunk_grid/configuration/chunk_shape"), rank);
        JsonNode list = metadata.path("codecs");
        boolean isSharded = list.size() == 1 && list.at("/0/name").asText().equals("sharding_indexed");
        JsonNode sharding = list.at("/0/configuration");
        Codecs codecs = isSharded
                ? codecs(sharding.path("codecs"), ZarrArray.integers(sharding.path("chunk_shape"), rank), type)
                : codecs(list, shape, type);
        byte[] fill = type.encode(ZarrArray.fillValue(metadata.path("fill_value"), type), codecs.order());
        Chunks chunks = isSharded ? sharded(shape, sharding, codecs, fill) : new PlainChunks(files(), codecs, fill);
        return new FileArray.Numbers(type, codecs.order(), chunks);
    }

    private Chunks sharded(int[] shardShape, JsonNode sharding, Codecs codecs, byte[] fill) {
        int[] index = ShardedChunks.indexShape(shardShape, codecs.shape());
        Codecs indexCodecs = codecs(sharding.path("index_codecs"), index, NumberType.UINT64);
        boolean isIndexFirst = sharding.path("index_location").asText().equals("start");
        return new ShardedChunks(files(), codecs, indexCodecs, isIndexFirst, fill);
    }

    private ChunkFiles files() {
        JsonNode encoding = metadata.path("chunk_key_encoding");
        JsonNode separator = encoding.at("/configuration/separator");
        return switch (encoding.path("name").asText()) {
            case "default" -> new ChunkFiles(folder, "c", separator.asText("/"));
            case "v2" -> new ChunkFiles(folder, "", separator.asText("."));
            default -> throw new Unreadable("its chunks have names of an unknown kind. Rewrite it with the default");
        };
    }

    private static Codecs codecs(JsonNode list, int[] shape, NumberType type) {
        var codecs = new Codecs(shape, type.bytes());
        for (JsonNode codec : list) {
            String name =
                    codec.isTextual() ? codec.asText() : codec.path("name").asText();
            codecs.add(name.replaceFirst("^numcodecs\\.", ""), codec.path("configuration"));
        }
        return codecs;
    }
}
