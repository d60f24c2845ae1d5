package org.trixel.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.job.Fixtures.rainJob;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case is lines of a job, separated by semicolons. */
class LongitudeRangeTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "where: 190 <= lon <= 240",
                "where: lon < 360",
                "where: rain.rate > 1 and not lon > -180.5",
                "where: lon > 360 - 170",
                "where: floor(lon) == 200",
                "where: abs(lon - 200) < 30",
                "where: lon - 190 > 0",
                "where: radians(lon) > radians(190)",
                "where: (lon - 200) * (lon - 200) + lat * lat < 100",
                "compute: {n: 'sum(if(lon > 190, 1, 0))'}",
                "compute: {n: 'mean(rain.rate, exp(-pow(lon - 220, 2)))'}",
                "group: {by: {sector: {of: lon, bins: [0, 90, 180, 270, 360]}}}",
                "group: {by: {sector: {of: floor(lon / 10), values: 0..35}}}",
                "for_each: {k: 0..3}; where: lon >= 90 * k",
                "with: {s: {from: land, where: lon > 200, group: {degrees: 1}, compute: {h: max(land.height)}}}; join: {s: {match: cell}}"
            })
    void aLongitudePast180IsRefusedWithTheRemedy(String lines) {
        assertThatThrownBy(() -> rainJob(lines.split("; "))).hasMessageContaining("mod(lon, 360)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "where: -180 <= lon <= 180",
                "where: 190 <= mod(lon, 360) <= 240",
                "where: if(lon < 0, lon + 360, lon) > 190",
                "where: lon + 360 > 190",
                "where: abs(lon - 170) < 5",
                "where: lon * 0.1 < 273.15",
                "where: lon < rain.rate + 200",
                "group: {by: {zone: {of: floor(lon / 15 + 0.5), values: -12..12}}}",
                "group: {by: {sector: {of: lon + 180, bins: [0, 90, 180, 270, 360]}}}",
                "for_each: {k: 0..3}; where: lon >= 90 * k - 180"
            })
    void otherUsesAreTaken(String lines) {
        assertThat(LongitudeRange.isPassedBy(rainJob(lines.split("; ")))).isFalse();
    }
}
