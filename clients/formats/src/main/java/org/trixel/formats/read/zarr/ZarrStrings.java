package org.trixel.formats.read.zarr;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;

/** Reads a Zarr array of strings that has at most one dimension, such as the names of ensemble members. */
record ZarrStrings(ZarrArray array, Encoding encoding, int rank, int count) {
    private static final int MAX_COUNT = 1 << 16;

    /** @param itemBytes 0 if a chunk begins with its count, and each string with its length, both in 32 bits */
    record Encoding(Charset charset, int itemBytes) {
        static final Encoding VARIABLE_LENGTH = new Encoding(StandardCharsets.UTF_8, 0);
    }

    static FileArray.Content contentOf(ZarrArray array, int[] shape) {
        int count = shape.length == 0 ? 1 : shape[0];
        Optional<Encoding> encoding = array.stringEncoding();
        if (encoding.isEmpty() || shape.length > 1 || count > MAX_COUNT) {
            return FileArray.Opaque.NOT_NUMBERS;
        }
        var strings = new ZarrStrings(array, encoding.get(), shape.length, count);
        return count == 1 ? new FileArray.Text(() -> strings.read().getFirst()) : new FileArray.Labels(strings::read);
    }

    private List<String> read() {
        ZarrCodecs codecs = array.codecs(rank, 1);
        int perChunk = rank == 0 ? 1 : codecs.shape()[0];
        var strings = new ArrayList<String>();
        int bytesLeft = FileArray.MAX_TEXT_BYTES;
        for (int chunk = 0; strings.size() < count; chunk++) {
            int wanted = Math.min(perChunk, count - strings.size());
            try (FileBytes file = array.files().open(rank == 0 ? new int[0] : new int[] {chunk})) {
                if (file == null) {
                    strings.addAll(Collections.nCopies(
                            wanted, array.metadata().path("fill_value").asText("")));
                    continue;
                }
                if (file.size() > bytesLeft) {
                    throw new UnreadableFile("a coordinate has over 1 MiB of text. Shorten or remove it");
                }
                byte[] plain = codecs.decompress(file.read(0, file.size()), bytesLeft);
                bytesLeft -= plain.length;
                strings.addAll(split(ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN), wanted));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return strings;
    }

    private List<String> split(ByteBuffer chunk, int wanted) {
        boolean hasLengths = encoding.itemBytes() == 0;
        if (hasLengths && chunk.getInt() < wanted) {
            throw UnreadableFile.damaged("a chunk has too few strings");
        }
        var strings = new ArrayList<String>();
        while (strings.size() < wanted) {
            int length = hasLengths ? chunk.getInt() : encoding.itemBytes();
            if (length < 0 || length > chunk.remaining()) {
                throw UnreadableFile.damaged("a string runs past the end of its chunk");
            }
            byte[] encoded = new byte[length];
            chunk.get(encoded);
            strings.add(new String(encoded, encoding.charset()));
        }
        return strings;
    }
}
