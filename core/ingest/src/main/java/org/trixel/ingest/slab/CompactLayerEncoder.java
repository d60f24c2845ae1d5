package org.trixel.ingest.slab;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.trixel.piece.codec.value.WholeNumbers;
import org.trixel.protocol.v1.Slab;

/**
 * Encodes the float32 of one layer of a slab as a {@link Slab.CompactLayer}. If most have one value, as the zeros of
 * rain and the missing cells of a field over land do, it sends a bitmap and the others. If those are small whole numbers,
 * it sends them in 8 or 16 bits. {@link CompactLayer} decodes them. Not thread-safe.
 */
final class CompactLayerEncoder {
    private static final int SAMPLES = 64;

    /** Whole numbers are found so many at a time, which stay in the processor's cache. */
    private static final int RUN = 2048;

    private static final int MAX_SHORT_CODE = 0xFFFF;
    private static final int MAX_BYTE_CODE = 0xFF;

    private final WholeNumbers whole = new WholeNumbers(RUN);
    private final float[] backgroundWord = new float[Long.SIZE];
    private float[] kept = new float[0];
    private long[] words = new long[0];
    private short[] shorts = new short[0];
    private long[] missing = new long[0];

    /**
     * Empty if plain float32 would be as short.
     *
     * @param finish turns the numbers into their array in the slab
     */
    Optional<Slab.CompactLayer> encode(float[] values, int from, int count, Function<ByteBuffer, ByteString> finish) {
        Slab.CompactLayer.Builder layer = Slab.CompactLayer.newBuilder();
        Optional<Float> background = backgroundOf(values, from, count);
        if (background.isEmpty()) {
            return narrow(values, from, count, layer)
                    .map(codes -> layer.setNumbers(finish.apply(codes)).build());
        }
        int others = dropBackground(values, from, count, background.get(), layer);
        ByteBuffer numbers = narrow(kept, 0, others, layer).orElseGet(() -> SlabArrays.of(kept, 0, others));
        return Optional.of(layer.setNumbers(finish.apply(numbers)).build());
    }

    /** The value of at least half of a sample, by Boyer and Moore's vote. */
    private static Optional<Float> backgroundOf(float[] values, int from, int count) {
        if (count < SAMPLES) {
            return Optional.empty();
        }
        float leader = 0;
        for (int sample = 0, lead = 0; sample < SAMPLES; sample++) {
            float value = values[from + placeOf(sample, count)];
            leader = lead == 0 ? value : leader;
            lead += Float.compare(value, leader) == 0 ? 1 : -1;
        }
        int votes = 0;
        for (int sample = 0; sample < SAMPLES; sample++) {
            votes += Float.compare(values[from + placeOf(sample, count)], leader) == 0 ? 1 : 0;
        }
        return 2 * votes >= SAMPLES ? Optional.of(leader) : Optional.empty();
    }

    /** By the golden ratio, so that the samples keep to no column. */
    private static int placeOf(int sample, int count) {
        return (int) (Integer.toUnsignedLong(sample * 0x9E3779B9) * count >>> Integer.SIZE);
    }

    /** Returns how many other numbers it has put in {@link #kept}. */
    private int dropBackground(float[] values, int from, int count, float background, Slab.CompactLayer.Builder layer) {
        int wordCount = Math.ceilDiv(count, Long.SIZE);
        if (kept.length < count) {
            kept = new float[count];
            words = new long[wordCount];
        }
        Arrays.fill(backgroundWord, background);
        int bits = Float.floatToRawIntBits(background);
        long[] listed = new long[Math.ceilDiv(wordCount, Long.SIZE)];
        int others = 0;
        int listedWords = 0;
        for (int word = 0; word < wordCount; word++) {
            int start = from + word * Long.SIZE;
            int end = Math.min(from + count, start + Long.SIZE);
            if (Arrays.mismatch(values, start, end, backgroundWord, 0, end - start) >= 0) {
                listed[word >> 6] |= 1L << word;
                words[listedWords] = keepOthers(values, start, end, bits, kept, others);
                others += Long.bitCount(words[listedWords++]);
            }
        }
        layer.setBackgroundBits(bits)
                .setListedWords(SlabArrays.encode(SlabArrays.of(listed, 0, listed.length), false))
                .setWords(SlabArrays.encode(SlabArrays.of(words, 0, listedWords), false));
        return others;
    }

    /** Returns their bitmap. It has no branch for the data to mispredict. */
    private static long keepOthers(float[] values, int start, int end, int background, float[] kept, int next) {
        long reversed = 0;
        for (int i = start; i < end; i++) {
            float value = values[i];
            int difference = Float.floatToRawIntBits(value) ^ background;
            int isKept = (difference | -difference) >>> 31;
            kept[next] = value;
            next += isKept;
            reversed = 2 * reversed + isKept;
        }
        return Long.reverse(reversed) >>> start - end;
    }

    /** Empty unless the numbers are whole, and so close together that 16 bits have room for them and for NaN. */
    private Optional<ByteBuffer> narrow(float[] values, int from, int count, Slab.CompactLayer.Builder layer) {
        if (shorts.length < count) {
            shorts = new short[count];
            missing = new long[Math.ceilDiv(count, Long.SIZE)];
        }
        int least = Integer.MAX_VALUE;
        int greatest = Integer.MIN_VALUE;
        boolean hasMissing = false;
        for (int first = 0; first < count; first += RUN) {
            int length = Math.min(RUN, count - first);
            if (!whole.convert(values, from + first, length)) {
                return Optional.empty();
            }
            least = Math.min(least, whole.least());
            greatest = Math.max(greatest, whole.greatest());
            hasMissing |= whole.hasMissing();
            keepLowBits(whole.ints(), length, shorts, first);
            System.arraycopy(whole.missing(), 0, missing, first / Long.SIZE, Math.ceilDiv(length, Long.SIZE));
        }
        int maxCode = greatest - least + (hasMissing ? 1 : 0);
        if (count == 0 || maxCode > MAX_SHORT_CODE) {
            return Optional.empty();
        }
        subtract(shorts, count, (short) least);
        if (hasMissing) {
            layer.setMissingCode(maxCode);
            markMissing(count, (short) maxCode);
        }
        layer.setBase(least).setCodeBytes(maxCode > MAX_BYTE_CODE ? Short.BYTES : Byte.BYTES);
        return Optional.of(maxCode > MAX_BYTE_CODE ? SlabArrays.of(shorts, count) : lowBytes(shorts, count));
    }

    private static void keepLowBits(int[] ints, int count, short[] shorts, int at) {
        for (int i = 0; i < count; i++) {
            shorts[at + i] = (short) ints[i];
        }
    }

    private static void subtract(short[] codes, int count, short base) {
        for (int i = 0; i < count; i++) {
            codes[i] = (short) (codes[i] - base);
        }
    }

    private void markMissing(int count, short code) {
        for (int word = 0; word < Math.ceilDiv(count, Long.SIZE); word++) {
            for (long left = missing[word]; left != 0; left &= left - 1) {
                shorts[word * Long.SIZE + Long.numberOfTrailingZeros(left)] = code;
            }
        }
    }

    private static ByteBuffer lowBytes(short[] codes, int count) {
        byte[] bytes = new byte[count];
        for (int i = 0; i < count; i++) {
            bytes[i] = (byte) codes[i];
        }
        return ByteBuffer.wrap(bytes);
    }
}
