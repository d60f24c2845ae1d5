package org.trixel.formats.read.cf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.FloatArrayPool;
import org.trixel.model.cells.LayerValues;

class ValueDecoderTest {
    private static final double MISSING = Double.NaN;

    @Test
    void attributesAreCastToTheStoredType() {
        assertThat(decode(
                        NumberType.FLOAT32,
                        Map.of("missing_value", List.of(1e20), "valid_min", List.of(0.1)),
                        1e20f,
                        0.1f,
                        0.09f))
                .containsExactly(MISSING, 0.1f, MISSING);
        assertThat(decode(NumberType.INT16, Map.of("missing_value", List.of(-999.9, "7")), -999, -1000, 7))
                .containsExactly(MISSING, -1000, MISSING);
    }

    @Test
    void aMarkHoldsInTheOtherPrecisionAndItsNeighboursStay() {
        for (Number mark : List.<Number>of(1e30, 1e30f, (double) 1e30f)) {
            assertThat(decode(NumberType.FLOAT64, Map.of("_FillValue", List.of(mark)), 1e30, 1e30f, Math.nextUp(1e30)))
                    .containsExactly(MISSING, MISSING, Math.nextUp(1e30));
        }
        assertThat(decode(NumberType.FLOAT64, Map.of("missing_value", List.of(1e-60, 1e300)), 0, Float.MAX_VALUE))
                .containsExactly(0, Float.MAX_VALUE);
    }

    @Test
    void theEndsOfARangeAreValidInTheOtherPrecision() {
        Map<String, List<Object>> range = Map.of("valid_min", List.of(0.1f), "valid_max", List.of(0.3));
        assertThat(decode(NumberType.FLOAT64, range, 0.1, 0.3f, Math.nextUp(0.3)))
                .containsExactly(0.1, 0.3f, MISSING);
    }

    @Test
    void anAttributeThatTheTypeCannotHoldMarksNothing() {
        Map<String, List<Object>> attributes =
                Map.of("missing_value", List.of(Double.NaN, 1e20, -9999), "valid_max", List.of(1000));
        assertThat(decode(NumberType.UINT8, attributes, 0, 241, 255)).containsExactly(0, 241, 255);
    }

    @Test
    void aBoundThatDoesNotFitIsNotWrappedRound() {
        assertThat(decode(NumberType.INT16, Map.of("valid_range", List.of(0, 65535)), 50, -1))
                .containsExactly(50, MISSING);
        assertThat(decode(NumberType.UINT8, Map.of("valid_range", List.of(-10, 100)), 50, 250))
                .containsExactly(50, MISSING);
        assertThatThrownBy(() -> decode(NumberType.INT8, Map.of("valid_range", List.of(0, -1)), 50))
                .hasMessageContaining("_Unsigned");
    }

    @Test
    void aFloatRangeOnPackedIntegersIsTestedOnTheUnpackedValue() {
        for (NumberType type : List.of(NumberType.INT16, NumberType.INT64)) {
            assertThat(decode(
                            type,
                            Map.of("scale_factor", List.of(0.1), "valid_range", List.of(0f, 25f)),
                            -1,
                            30,
                            250,
                            251))
                    .containsExactly(MISSING, 3, 25, MISSING);
            assertThat(decode(type, Map.of("scale_factor", List.of(0.1), "valid_range", List.of(0, 25)), 20, 30))
                    .containsExactly(2, MISSING);
        }
    }

    @Test
    void unsignedAppliesToTheAttributesToo() {
        Map<String, List<Object>> attributes =
                Map.of("_Unsigned", List.of("true"), "valid_range", List.of(1, -3), "_FillValue", List.of(-5));
        assertThat(decode(NumberType.INT32, attributes, 0, -2, -3, -5))
                .containsExactly(MISSING, MISSING, 0x1p32 - 3, MISSING);
        assertThat(decode(NumberType.INT64, attributes, 0, -2, -3, 9)).containsExactly(MISSING, MISSING, 0x1p64, 9);
    }

    @Test
    void longMarksAreComparedBeforeRounding() {
        assertThat(decode(
                        NumberType.INT64,
                        Map.of("_FillValue", List.of(Long.MAX_VALUE)),
                        Long.MAX_VALUE,
                        Long.MAX_VALUE - 1))
                .containsExactly(MISSING, 0x1p63);
    }

    @Test
    void theDefaultFillAppliesOnlyToFloatsWithoutTheirOwn() {
        float fill = (float) 9.9692099683868690e+36;
        assertThat(decode(NumberType.FLOAT32, Map.of(), fill)).containsExactly(MISSING);
        assertThat(decode(NumberType.FLOAT32, Map.of("_FillValue", List.of(Float.NaN)), fill))
                .containsExactly(MISSING);
        assertThat(decode(NumberType.FLOAT32, Map.of("_FillValue", List.of(-9f)), fill))
                .containsExactly(fill);
        assertThat(decode(NumberType.INT16, Map.of(), -32767)).containsExactly(-32767);
    }

    @Test
    void aLoneMissingFloatIsFoundAnywhereAsItIsAmongDoubles() {
        Map<String, List<Object>> attributes = Map.of("_FillValue", List.of(-9), "valid_range", List.of(-20, 30));
        for (float odd : new float[] {-9, 9, -21, 21, 31, Float.NaN, Float.NEGATIVE_INFINITY}) {
            for (int place : new int[] {0, 2047, 2048, 4999}) {
                Number[] stored = new Number[5000];
                Arrays.setAll(stored, i -> i == place ? odd : i % 100 == 7 ? Float.NaN : i % 8);
                for (var rule : List.of(attributes, Map.<String, List<Object>>of())) {
                    assertThat(decode(NumberType.FLOAT32, rule, stored))
                            .isEqualTo(decode(NumberType.FLOAT64, rule, stored));
                }
            }
        }
    }

    @Test
    void aFloat32ScaleIsWidenedAndNotRounded() {
        assertThat(decode(NumberType.INT8, Map.of("scale_factor", List.of(0.1f), "add_offset", List.of(12.7f)), -127))
                .containsExactly(-127 * (double) 0.1f + 12.7f);
        assertThatThrownBy(() -> decode(NumberType.INT8, Map.of("scale_factor", List.of("tenths")), 1))
                .isInstanceOf(UnreadableFile.class);
    }

    private static double[] decode(NumberType type, Map<String, List<Object>> attributes, Number... stored) {
        ByteBuffer bytes = ByteBuffer.allocate(stored.length * type.bytes());
        Arrays.stream(stored).forEach(number -> bytes.put(type.encode(number, ByteOrder.BIG_ENDIAN)));
        var numbers = new FileArray.Numbers(
                type, ByteOrder.BIG_ENDIAN, ArrayChunks.of(new int[] {stored.length}, bytes.array()));
        LayerValues values = new ValueDecoder(
                        new FileArray("/", "v", List.of(), new ArrayAttributes(attributes), numbers))
                .decode(bytes.array(), new FloatArrayPool());
        return IntStream.range(0, stored.length).mapToDouble(values::value).toArray();
    }
}
