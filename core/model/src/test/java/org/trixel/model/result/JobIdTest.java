package org.trixel.model.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

class JobIdTest {
    @Test
    void anIdIsReadBackFromItsText() {
        JobId id = JobId.random();
        assertThat(new JobId(id.toString())).isEqualTo(id);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "job", "1-2-3-4-5", "123E4567-E89B-42D3-A456-426614174000"})
    void onlyAUuidInLowerCaseIsAnId(String text) {
        assertThatThrownBy(() -> new JobId(text))
                .isInstanceOfSatisfying(
                        TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_ARGUMENT));
    }
}
