package org.trixel.job;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.job.Fixtures.rainJob;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

class RefusalTest {
    /** Lines of the job, separated by semicolons, and then a part of the message. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            frm: rain                                                          | Use only from, join
            time: [2015-01-01]                                                 | expected 2 times
            time: ~                                                            | 'time': this is missing
            time: [2015-01-01, 2015-01-01]                                     | is not before
            time: [2015-01-01, 2015-02-30]                                     | no time '2015-02-30'
            time: [2015-01-01                                                  | not valid YAML
            halo: yes                                                          | Use one of exchange
            region: {south: 5, north: 5.0000001, west: 0, east: 1}             | south must be less
            region: {south: 0, north: 5, west: 180, east: -180}                | nothing between
            region: {south: 0, north: 5, west: 0, east: 181}                   | from -180 to 180
            region: {south: .nan, north: 5, west: 0, east: 1}                  | expected a number
            region: {south: 0, north: 5, left: 0}                              | Use only south, north
            group: {degrees: 1, trixel: 2}                                     | Keep one
            group: {degrees: 0}                                                | at least 0.000001
            group: {trixel: 21}                                                | from 0 to 20
            group: {trixel: 1.5}                                               | whole number
            group: {time: week}                                                | Use one of hour, day
            group: {regions: x.geojson}                                        | 'x.geojson' cannot be used
            group: {degrees: 1}; compute: {lat: max(lat)}                      | dimension of that name
            group: {time: hour_of_day}; compute: {hour_of_day: max(lat)}       | dimension of that name
            compute: {}                                                        | from 1 to 1000 entries
            compute: {a: max(lat), a: min(lat)}                                | given twice
            compute: {a: &x max(lat), b: *x}                                   | aliases
            where: ! rain.rate > 1                                             | write 'not'
            where: !rain.rate +1                                               | write 'not'
            where: !(rain.rate) -1                                             | write 'not'
            where: !!str rain.rate > 1                                         | tags are not accepted
            where: ! "rain.rate > 1"                                           | write 'not'
            ! where: rain.rate > 1                                             | write 'not'
            region: ! {south: 0, north: 5, west: 0, east: 1}                   | tags are not accepted
            time: ! [2015-01-01, 2016-01-01]                                   | tags are not accepted
            time: [! 2015-01-01, 2016-01-01]                                   | tags are not accepted
            where: &lat rain.rate > 1                                          | anchors
            &x where: rain.rate > 1                                            | anchors
            region: &x {south: 0, north: 5, west: 0, east: 1}                  | anchors
            time: &x [2015-01-01, 2016-01-01]                                  | anchors
            where:                                                             | 'where': this is missing its value
            where: # rain.rate > 1                                             | 'where': this is missing its value
            where: null                                                        | 'where': this is missing its value
            where: ""                                                          | 'where'
            where: >1                                                          | 'where'
            region:                                                            | 'region': this is missing its value
            group: {degrees: 1, time: }                                        | 'group.time': this is missing its value
            group: {degrees}                                                   | missing its value
            join: {cloud: {match: cell, within: ~}}                            | missing its value
            compute: {zarr.json: max(lat)}                                     | cannot hold a variable
            compute: {a/b: max(lat)}                                           | cannot hold a variable
            compute: {a b: max(lat)}                                           | cannot hold a variable
            compute: {a: 1}                                                    | has no aggregate
            compute: {a: max(lat) + rain.rate}                                 | inside an aggregate
            compute: {a: max(lat - mean(lat))}                                 | inside another aggregate
            compute: {a: quantile(lat, 0.5)}                                   | put it in quotes
            compute: {a: "quantile(lat, lon)"}                                 | constant from 0 to 1
            compute: {a: "quantile(lat, 95)"}                                  | constant from 0 to 1
            compute: {a: "max(lat, lon)"}                                      | Write max(x)
            compute: {a: median(lat)}                                          | 'median' is unknown
            compute: {a: max(rain.rat)}                                        | Use one of rate, 2m-t
            compute: {a: max(cloud.mask)}                                      | The job has rain
            compute: {a: max(rate)}                                            | Write alias.variable
            where: sum(rain.rate) > 0                                          | cannot stand in 'where'
            where: rain.rate = 0                                               | column 11, '= 0'
            where: rain.rate ** 2                                              | The operators are
            join: {rain: {match: cell}}                                        | alias of its own
            join: {2x: {dataset: rain, match: cell}}                           | cannot be an alias
            join: {cloud: {}}                                                  | Say how partners are found
            join: {cloud: {match: cell, km: 5}}                                | 'km' is unknown
            join: {cloud: {match: cell, within: 30}}                           | not a length of time
            join: {cloud: {match: cell, within: bounds}}                       | no time bounds
            join: {daily: {match: cell, within: bounds, direction: backward}}  | cannot have a 'direction'
            join: {cloud: {match: radius, km: 5}}                              | Choose count, sum
            join: {cloud: {match: nearest, km: -1}}                            | from 0 to
            join: {cloud: {match: offset, rows: 1, columns: 0}}                | look into the driving grid
            join: {daily: {match: offset, rows: 1, columns: 0, within: 1h}}    | same step
            join: {orbit: {match: cell}}                                       | needs a rectilinear grid
            join: {model: {match: cell}}                                       | 360_day
            from: land; join: {rain: {match: cell}}                            | is timeless
            from: land; group: {time: day}; compute: {a: max(lat)}             | is timeless
            from: daily; compute: {a: max(daily.t)}                            | pick one of 100000.0, 85000.0
            from: daily; select: {daily: {plev: 85000.001}}                    | no value 85000.001
            from: daily; select: {daily: {level: 1}}                           | Use only plev, sigma
            from: odd; select: {odd: {z: 5}}                                   | several levels with the value 5
            from: odd; select: {odd: {z: NaN}}                                 | is unknown
            select: {rain: {plev: 1}}                                          | no further dimensions
            select: {other: {plev: 1}}                                         | Use only rain
            """)
    void aBadJobIsToldWhatIsWrong(String lines, String message) {
        assertThatThrownBy(() -> rainJob(lines.split("; ")))
                .hasMessageContaining(message)
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_JOB);
    }

    @Test
    void anUnknownDatasetHasItsOwnCode() {
        assertThatThrownBy(() -> rainJob("from: snow")).hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_DATASET);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            time: [0001-01-01, 9999-01-01] | group: {time: hour}
            time: [2015-01-01, 2016-01-01] | group: {degrees: 0.000001}
            time: [2015-01-01, 2025-01-01] | group: {degrees: 0.01, time: hour}
            """)
    void aVastResultIsRefusedBeforeAnythingIsAllocated(String time, String group) {
        assertThatThrownBy(() -> rainJob(time, group)).hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    @Test
    void formulasTooLargeToEvaluateTogetherAreRefused() {
        String entries = IntStream.range(0, 900)
                .mapToObj(i -> "e%d: max(lat * %d + lon - 1)".formatted(i, i))
                .collect(Collectors.joining(", "));
        assertThatThrownBy(() -> rainJob("compute: {" + entries + "}")).hasMessageContaining("4,000 different steps");
    }

    @Test
    void hostileTextIsRefusedWithoutExhaustingStackOrHeap() {
        List<String> lines = List.of(
                "where: " + "(".repeat(50_000) + "1" + ")".repeat(50_000),
                "where: " + "not ".repeat(50_000) + "1",
                "where: 1" + "-".repeat(50_000) + "1",
                "where: 1" + "+1".repeat(50_000),
                "where: " + "(0 < ".repeat(60) + "lat" + " < 1)".repeat(60),
                "compute: {a: max(" + "(0 < ".repeat(60) + "lat" + " < 1)".repeat(60) + ")}",
                "where: " + "[".repeat(50_000),
                "where: " + "1".repeat(1_000_000));
        for (String line : lines) {
            assertThatThrownBy(() -> rainJob(line)).isInstanceOf(TrixelException.class);
        }
    }
}
