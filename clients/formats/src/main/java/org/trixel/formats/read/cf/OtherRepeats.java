package org.trixel.formats.read.cf;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * The item of a reading that names the repeated cells outside the {@link RepeatedEdges}. It is {@code others} if each
 * cell goes that has the position of an earlier one. If some of those have values of their own, a bit for each follows,
 * set if it stays: in row-major order, from the lowest bit of the first byte, compressed by zlib, in URL-safe Base64.
 */
final class OtherRepeats {
    private static final String WORD = "others";

    private OtherRepeats() {}

    static boolean isItem(String item) {
        return item.equals(WORD) || item.startsWith(WORD + " ");
    }

    /** Empty if all stay. */
    static Optional<String> itemFor(long[] laterCells, BitSet staying) throws IOException {
        if (staying.cardinality() == laterCells.length) {
            return Optional.empty();
        }
        try (var bits = new DeflaterInputStream(new ByteArrayInputStream(staying.toByteArray()))) {
            return Optional.of(
                    staying.isEmpty()
                            ? WORD
                            : WORD + " "
                                    + Base64.getUrlEncoder().withoutPadding().encodeToString(bits.readAllBytes()));
        }
    }

    /** Those of the later cells that go. */
    static long[] among(long[] laterCells, String item) {
        BitSet staying = item.equals(WORD) ? new BitSet() : bitsOf(item, laterCells.length);
        return IntStream.range(0, laterCells.length)
                .filter(index -> !staying.get(index))
                .mapToLong(index -> laterCells[index])
                .toArray();
    }

    private static BitSet bitsOf(String item, int count) {
        try (var bits = new InflaterInputStream(new ByteArrayInputStream(
                Base64.getUrlDecoder().decode(item.substring(WORD.length()).strip())))) {
            return BitSet.valueOf(bits.readNBytes(Math.ceilDiv(count, Byte.SIZE)));
        } catch (IOException | IllegalArgumentException _) {
            throw new UnreadableFile("the reading's entry 'repeated' is damaged. Leave it out");
        }
    }
}
