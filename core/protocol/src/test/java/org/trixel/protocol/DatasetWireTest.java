package org.trixel.protocol;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.trixel.protocol.v1.DatasetProto;

class DatasetWireTest {
    private final DatasetProto.Builder swath = DatasetProto.newBuilder()
            .setSwath(DatasetProto.Swath.getDefaultInstance())
            .setTiming("INSTANTS")
            .setCalendar("STANDARD");

    @Test
    void anUnknownCalendarIsRefusedWithTheValidOnes() {
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        DatasetWire.decodeSchema(swath.setCalendar("mayan").build()))
                .withMessageStartingWith("The calendar must be one of STANDARD, ")
                .withMessageEndingWith(", not 'mayan'");
    }

    @Test
    void anUnknownTimingIsRefusedWithTheValidOnes() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> DatasetWire.decodeSchema(swath.clearTiming().build()))
                .withMessageStartingWith("The timing must be one of ")
                .withMessageContaining("INSTANTS");
    }
}
