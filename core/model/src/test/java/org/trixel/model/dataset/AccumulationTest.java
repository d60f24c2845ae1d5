package org.trixel.model.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

class AccumulationTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            6h,   2016-01-01T06:00, 2016-01-01T12:00,    true
            6h,   2016-01-01T06:00, 2016-01-01T11:59:59, true
            6h,   2016-01-01T00:00, 2016-01-01T12:00,    false
            6h,   2016-01-01T00:00, 2016-01-01T00:00,    false
            1m,   2016-01-01T00:00, 2016-01-01T00:02,    false
            1d,   2016-01-01T00:00, 2016-01-02T01:00,    false
            1d,   2016-01-30,       2016-02-01,          false
            1d,   2016-02-28,       2016-03-01,          true
            1d,   2015-02-27,       2015-03-01,          false
            5d,   2016-01-01,       2016-01-07,          false
            5d,   2016-02-25,       2016-03-02,          true
            10d,  2016-01-21,       2016-02-01,          true
            8d,   2015-12-27,       2016-01-01,          true
            31d,  2015-02-01,       2015-03-01,          true
            28d,  2015-01-01T02:00, 2015-02-01,          true
            31d,  2015-01-01,       2015-03-01,          false
            90d,  2015-06-01,       2015-09-01,          true
            365d, 2016-01-01,       2017-01-01,          true
            """)
    void onlyTheCalendarMayMakeLengthsDiffer(String length, String start, String end, boolean admitted) {
        Calendar calendar = Calendar.STANDARD;
        var accumulation = new Accumulation(Durations.parse(length).toMillis());
        assertThat(accumulation.admits(new TimeRange(calendar.parse(start), calendar.parse(end)), calendar))
                .isEqualTo(admitted);
    }
}
