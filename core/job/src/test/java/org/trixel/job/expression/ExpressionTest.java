package org.trixel.job.expression;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.job.Fixtures;

class ExpressionTest {
    /** In these formulas {@code rain.rate} is missing, and {@code lat} is 2. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 + lat * 3 - 8 / 4 / 2     | 6
            -lat * -+.5e1               | 10
            0.1 + 0.2 + 0.3             | 0.6000000000000001
            1 < lat <= 2 != 3           | 1
            3 > lat > 1                 | 1
            (3 > lat) > 1               | 0
            not lat == 3                | 1
            not 0 and 0 or 5            | 1
            1 or 0 and 0                | 1
            rain.rate and 0             | 0
            rain.rate and 1             | NaN
            -1 or rain.rate             | 1
            0 or rain.rate              | NaN
            not rain.rate               | NaN
            rain.rate == rain.rate      | NaN
            3 < lat < rain.rate         | 0
            1 / (1 / 0)                 | NaN
            missing(1e308 * 10)         | 1
            missing(1e999)              | 1
            missing(sqrt(-1)) + missing(log(0)) + missing(0) | 2
            least(1, rain.rate)         | NaN
            greatest(abs(-3), floor(2.5)) | 3
            pow(rain.rate, 0)           | NaN
            pow(lat, 10) * exp(0)       | 1024
            sin(radians(90)) + cos(0)   | 2
            if(lat, 7, rain.rate)       | 7
            if(0, 1 / 0, 8)             | 8
            if(rain.rate, 1, 1)         | NaN
            bits(180, 2, 3)             | 5
            bits(-2, 0, 8)              | 254
            bits(-1, 0, 64)             | 18446744073709551616
            bits(pow(2, 63), 63, 1)     | 1
            bits(pow(2, 64) + pow(2, 20), 20, 44) | 1
            bits(-pow(2, 64) - pow(2, 63), 62, 2) | 2
            bits(1.5, 0, 1)             | NaN
            bits(1, 60, 5)              | NaN
            bits(1, 0, 0)               | NaN
            """)
    void evaluates(String formula, double expected) {
        Expression expression = Fixtures.rainJob("where: " + formula).where().orElseThrow();
        Double value = expression.evaluate(input -> input instanceof Expression.Latitude ? 2 : Double.NaN);
        assertThat(value).isEqualTo(Double.valueOf(expected));
    }

    @Test
    void anEntryThatIsZeroIsPositiveZero() {
        ComputeEntry entry =
                Fixtures.rainJob("compute: {a: -count(lat)}").entries().getFirst();
        assertThat(Double.doubleToLongBits(entry.evaluate(_ -> 0))).isZero();
    }
}
