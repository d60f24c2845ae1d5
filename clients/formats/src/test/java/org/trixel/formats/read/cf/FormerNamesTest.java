package org.trixel.formats.read.cf;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.model.dataset.Variable;

class FormerNamesTest {
    private static Variable in(String units) {
        return new Variable("t", units, List.of());
    }

    @Test
    void aDatasetWithGarbledUnitsTakesItsNextFile() {
        for (Variable stored : List.of(in("\uFFFD\uFFFDC"), in("\uFFFDC"))) {
            assertThat(FormerNames.asStored(in("°C"), stored)).isEqualTo(stored);
            assertThat(FormerNames.asStored(in("°F"), stored)).isEqualTo(in("°F"));
        }
    }

    @Test
    void soundUnitsAreToldApart() {
        assertThat(FormerNames.asStored(in("см"), in("мм"))).isEqualTo(in("см"));
    }
}
