package org.trixel.ingest.slab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.trixel.protocol.v1.Slab;

class CompactLayerTest {
    private static final int CELLS = 100_000;
    private static final float[] ODD = {-0f, Float.NaN, Float.POSITIVE_INFINITY, 0.5f, 0x1p23f, -0x1p23f - 1, 0x1p31f};
    private static final List<ToDoubleFunction<Random>> FIELDS = List.of(
            _ -> 0,
            _ -> Double.NaN,
            _ -> -32766,
            random -> random.nextInt(4),
            random -> random.nextInt(-128, 128),
            random -> random.nextInt(254, 257),
            random -> random.nextInt(-32768, 32768),
            random -> random.nextBoolean() ? 0 : 65535,
            random -> random.nextInt(8_000_000, 8_000_300),
            Random::nextGaussian);

    private final CompactLayerEncoder encoder = new CompactLayerEncoder();

    @Test
    void anyFloatsComeBackBitForBitHoweverTheyAreTaken() {
        Random random = new Random(1);
        int compact = 0;
        for (int round = 0; round < 3000; round++) {
            float[] values = field(random);
            int from = random.nextInt(values.length);
            int cells = values.length - from;
            boolean isCompressed = random.nextBoolean();
            Optional<Slab.CompactLayer> sent =
                    encoder.encode(values, from, cells, numbers -> SlabArrays.encode(numbers, isCompressed));
            if (sent.isPresent()) {
                compact++;
                CompactLayer received = new CompactLayer(sent.get(), cells, isCompressed);
                float[] band = values.clone();
                Arrays.fill(band, from, band.length, 0.125f);
                for (int at = from, count; at < band.length; at += count) {
                    count = 1 + random.nextInt(band.length - at);
                    received.copy(at - from, band, at, count);
                    if (random.nextInt(4) == 0) {
                        int again = random.nextInt(from, band.length);
                        received.copy(again - from, band, again, 1);
                    }
                }
                assertThat(Arrays.mismatch(band, values)).as("round %d", round).isEqualTo(-1);
            }
        }
        assertThat(compact).isBetween(1500, 2900);
    }

    @Test
    void valuesTravelInTheirStoredTypeAndSparseOnesWithoutTheirZeros() {
        assertThat(bytesACell(random -> random.nextInt(-32767, 32768))).isBetween(2.0, 2.01);
        assertThat(bytesACell(random -> random.nextInt(9) == 0 ? Double.NaN : random.nextInt(255)))
                .isBetween(1.0, 1.01);
        assertThat(bytesACell(random -> random.nextInt(10) == 0 ? random.nextFloat() : 0))
                .isBetween(0.5, 0.55);
        assertThat(bytesACell(_ -> Double.NaN)).isLessThan(0.003);
    }

    @Test
    void aDamagedLayerIsRefusedOrGivesJustItsCells() {
        Random random = new Random(2);
        for (int round = 0; round < 5000; round++) {
            float[] values = field(random);
            byte[] bytes = encode(values)
                    .orElse(Slab.CompactLayer.getDefaultInstance())
                    .toByteArray();
            if (bytes.length > 0) {
                bytes[bytes.length - 1 - random.nextInt(Math.min(bytes.length, 40))] ^= (byte) (1 << random.nextInt(8));
            }
            CompactLayer received;
            try {
                received = new CompactLayer(Slab.CompactLayer.parseFrom(bytes), values.length, false);
            } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
                continue;
            }
            received.copy(0, new float[values.length], 0, values.length);
        }
    }

    @Test
    void aBitmapMayNotReachPastItsCells() {
        Slab.CompactLayer layer = Slab.CompactLayer.newBuilder()
                .setBackgroundBits(0)
                .setListedWords(SlabArrays.encode(SlabArrays.of(new long[] {1}, 0, 1), false))
                .setWords(SlabArrays.encode(SlabArrays.of(new long[] {1 << 10}, 0, 1), false))
                .setNumbers(ByteString.copyFrom(new byte[Float.BYTES]))
                .build();
        assertThat(new CompactLayer(layer, 11, false)).isNotNull();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new CompactLayer(layer, 10, false))
                .withMessageContaining("more than its cells");
    }

    private Optional<Slab.CompactLayer> encode(float[] values) {
        return encoder.encode(values, 0, values.length, numbers -> SlabArrays.encode(numbers, false));
    }

    private double bytesACell(ToDoubleFunction<Random> field) {
        Random random = new Random(1);
        float[] values = new float[CELLS];
        for (int cell = 0; cell < CELLS; cell++) {
            values[cell] = (float) field.applyAsDouble(random);
        }
        return (double) encode(values).orElseThrow().getSerializedSize() / CELLS;
    }

    /** Runs of two kinds of numbers, and a few odd ones. */
    private static float[] field(Random random) {
        List<ToDoubleFunction<Random>> kinds =
                random.ints(2, 0, FIELDS.size()).mapToObj(FIELDS::get).toList();
        int meanRun = 1 << random.nextInt(11);
        float[] values = new float[1 + random.nextInt(1 << random.nextInt(15))];
        for (int cell = 0, kind = 0; cell < values.length; cell++) {
            kind = random.nextInt(meanRun) == 0 ? random.nextInt(3) / 2 : kind;
            values[cell] = (float) kinds.get(kind).applyAsDouble(random);
        }
        while (random.nextInt(4) == 0) {
            values[random.nextInt(values.length)] = ODD[random.nextInt(ODD.length)];
        }
        return values;
    }
}
