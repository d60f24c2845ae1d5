package org.trixel.model.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;

class CalendarTest {
    @ParameterizedTest
    @EnumSource
    void daysFollowEachOtherAndReadBack(Calendar calendar) {
        long time = calendar.startOf(1896, 1, 1);
        for (int year = 1896; year < 2005; year++) {
            for (int month = 1, dayOfYear = 1; month <= 12; month++) {
                for (int day = 1; day <= calendar.daysIn(year, month); day++, time += Calendar.DAY_MILLIS) {
                    assertThat(calendar.startOf(year, month, day)).isEqualTo(time);
                    assertThat(calendar.dateOf(time + 1)).isEqualTo(new Calendar.Date(year, month, day));
                    assertThat(calendar.dayOfYear(time + 1)).isEqualTo(dayOfYear++);
                    assertThat(calendar.parse(calendar.format(time + 45_120))).isEqualTo(time + 45_120);
                }
            }
        }
        assertThat(calendar.startOf(1970, 1, 1)).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "2015, 2015-01-01T00:00:00Z",
        "2015-03, 2015-03-01T00:00:00Z",
        "2015-03-04 05:06, 2015-03-04T05:06:00Z",
        "20150304T050607Z, 2015-03-04T05:06:07Z",
        "2015-03-04T05:06:07.0001+01:30, 2015-03-04T03:36:07.001Z",
        "2015-12-31T24:00, 2016-01-01T00:00:00Z"
    })
    void readsIso8601(String text, Instant expected) {
        assertThat(Calendar.STANDARD.parse(text)).isEqualTo(expected.toEpochMilli());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "yesterday",
                "2015-02-29",
                "2015-13-01",
                "2015-01-01T25:00",
                "2015-01-01T00:00:60",
                "1.1.2015"
            })
    void refusesWhatIsNoTime(String text) {
        assertThatThrownBy(() -> Calendar.STANDARD.parse(text))
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_ARGUMENT);
    }
}
