package org.trixel.model.dataset;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

class DatasetIdTest {
    @Test
    void theTextIsTheNameAndAnyLaterGeneration() {
        assertThat(new DatasetId("rain", 0)).hasToString("rain").isEqualTo(DatasetId.parse("rain"));
        assertThat(new DatasetId("_T2m", 12)).hasToString("_T2m#12").isEqualTo(DatasetId.parse("_T2m#12"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "#1", "2m", "a b", "é", "a#", "a#0", "a#01", "a#+1", "a#-1", "a#1#1", "a#4294967297"})
    void anIdThatNoDatasetCanHaveIsUnknown(String text) {
        assertThatThrownBy(() -> DatasetId.parse(text))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN_DATASET));
    }

    @Test
    void aNameHasAtMost128Characters() {
        assertThat(DatasetId.isName("x".repeat(128))).isTrue();
        assertThat(DatasetId.isName("x".repeat(129))).isFalse();
    }
}
