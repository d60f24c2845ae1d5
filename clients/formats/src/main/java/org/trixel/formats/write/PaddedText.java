package org.trixel.formats.write;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import ucar.ma2.Array;
import ucar.ma2.DataType;

/** A list of strings as NetCDF-3 holds it: rows of UTF-8, padded with zeros to one width. */
record PaddedText(byte[] bytes, int width) {
    /** By these xarray gives strings, and not bytes. */
    static final Map<String, Object> ATTRIBUTES = Map.of("_Encoding", "utf-8");

    /** @param multiple of which the width is to be one */
    static PaddedText of(List<String> texts, int multiple) {
        List<byte[]> encoded = texts.stream()
                .map(text -> text.getBytes(StandardCharsets.UTF_8))
                .toList();
        int longest = encoded.stream().mapToInt(bytes -> bytes.length).reduce(1, Math::max);
        int width = Math.ceilDiv(longest, multiple) * multiple;
        byte[] bytes = new byte[Math.multiplyExact(texts.size(), width)];
        for (int row = 0; row < texts.size(); row++) {
            System.arraycopy(encoded.get(row), 0, bytes, row * width, encoded.get(row).length);
        }
        return new PaddedText(bytes, width);
    }

    Array toArray() {
        return Array.factory(
                DataType.CHAR,
                new int[] {bytes.length / width, width},
                new String(bytes, StandardCharsets.ISO_8859_1).toCharArray());
    }
}
