package org.trixel.formats.read.cf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.formats.read.array.UnreadableFile;

class TimeUnitsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Hour since 2001-12-31T23:00:00Z              | standard  | 1.5      | 2002-01-01T00:30:00
            hrs since 2001-1-2 3:4:5.5                   | standard  | 0        | 2001-01-02T03:04:05.500
            s since 1992-10-8 15:15:42.5 -6:00           | standard  | 0.5      | 1992-10-08T21:15:43
            minutes since 2000-01-01T00:00:00+05:30      | standard  | 0        | 1999-12-31T18:30:00
            minutes since 2000-01-01 00:00 +0530         | standard  | 0        | 1999-12-31T18:30:00
            minutes since 2000-01-01 00:00:00 -530       | standard  | 0        | 2000-01-01T05:30:00
            minutes since 2000-01-01 00:00:00-11         | standard  | 0        | 2000-01-01T11:00:00
            minutes since 2000-01-01 00:00:00 UTC+1      | standard  | 0        | 1999-12-31T23:00:00
            seconds since 1970-01-01 00:00:00.0 0:00     | standard  | 1        | 1970-01-01T00:00:01
            seconds since 1970-01-01 UTC                 | standard  | -1       | 1969-12-31T23:59:59
            seconds since 20150702T084200Z               | standard  | 0        | 2015-07-02T08:42:00
            days since 2000-01-01 12                     | Gregorian | 1        | 2000-01-02T12:00:00
            days since 2000                              | standard  | 60       | 2000-03-01T00:00:00
            microseconds since 2000-01-01                | standard  | 2500     | 2000-01-01T00:00:00.002
            nanoseconds since 2000-01-01                 | standard  | 3e9      | 2000-01-01T00:00:03
            hours since 1-1-1 00:00:0.0                  | standard  | 17067072 | 1948-01-01T00:00:00
            days since 1582-10-04                        | standard  | 1        | 1582-10-15T00:00:00
            days since 1500-02-29                        | standard  | 0        | 1500-03-10T00:00:00
            days since 1582-10-04             | proleptic_gregorian  | 1        | 1582-10-05T00:00:00
            days since 2000-02-28                        | noleap    | 1.5      | 2000-03-01T12:00:00
            days since 0000-01-01                        | 365_day   | 730059   | 2000-03-01T00:00:00
            days since 1901-01-01                        | noleap    | -0.25    | 1900-12-31T18:00:00
            days since 1970-01-01                        | julian    | 11016    | 2000-02-29T00:00:00
            days since 1850-01-01                        | julian    | 29235.5  | 1930-01-16T12:00:00
            days since 1900-02-29                        | julian    | 1        | 1900-03-01T00:00:00
            days since 0001-01-01                        | julian    | 730135   | 2000-01-02T00:00:00
            days since 2100-03-01                        | julian    | -61      | 2099-12-31T00:00:00
            days since 2001-02-28                        | all_leap  | 1        | 2001-02-29T00:00:00
            days since 2001-02-30                        | 360_day   | 1        | 2001-03-01T00:00:00
            months since 2001-01-01                      | 360_day   | 1.5      | 2001-02-16T00:00:00
            """)
    void timesAreThoseOfCf(String units, String calendar, double value, String expected) {
        TimeUnits parsed = TimeUnits.parse(units, calendar);
        assertThat(parsed.timeOf(value)).isEqualTo(parsed.calendar().kept().parse(expected));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            months since 2000-01-01             | standard
            years since 2000-01-01              | noleap
            days since 2000-02-29               | noleap
            days since 2001-02-29               | standard
            days since 2001-13-01               | standard
            days since 1582-10-10               | standard
            days since 0000-01-01               | standard
            days since 2000-01-01 25:00         | standard
            days since 2000-01-01 00:00 EST     | standard
            days since 01/02/2000               | standard
            days since 1900-01-01               | julian
            days since 2099-12-31               | julian
            days since 2000-01-01               | tai
            """)
    void whatIsNotCertainIsRefused(String units, String calendar) {
        assertThatThrownBy(() -> TimeUnits.parse(units, calendar).timeOf(1)).isInstanceOf(UnreadableFile.class);
    }

    @Test
    void notATimeAndUndeclaredFillValuesAreNoTimes() {
        TimeUnits units = TimeUnits.parse("nanoseconds since 2000-01-01", "");
        for (double value : new double[] {Double.NaN, (double) Long.MIN_VALUE, 1e36}) {
            assertThat(units.timeOf(value)).isEqualTo(TimeUnits.NONE);
        }
    }
}
