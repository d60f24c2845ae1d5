package org.trixel.formats.read.zarr;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;

/** Finds and opens the file of a Zarr array's chunk, or shard, from its index. This is Zarr's chunk key encoding. */
record ChunkFiles(Path folder, String prefix, String separator) {

    ChunkFiles {
        if (!separator.equals(".") && !separator.equals("/")) {
            throw UnreadableFile.damaged("chunk names are separated by '%s'".formatted(separator));
        }
    }

    /** Null if there is none: Zarr leaves out whatever holds only the fill value. */
    @Nullable
    FileBytes open(int[] index) throws IOException {
        String key = Stream.concat(Stream.of(prefix), Arrays.stream(index).mapToObj(Integer::toString))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(separator));
        try {
            return new FileBytes(folder.resolve(key.isEmpty() ? "0" : key));
        } catch (NoSuchFileException e) {
            return null;
        }
    }
}
