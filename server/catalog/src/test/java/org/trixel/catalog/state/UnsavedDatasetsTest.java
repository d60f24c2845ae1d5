package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.LoggedCatalog;
import org.trixel.catalog.Samples;
import org.trixel.catalog.v1.Command;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.protocol.DatasetWire;

class UnsavedDatasetsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedFirstSaveLeavesItsDatasetOnlyIfThatWasAltered(boolean isAltered, @TempDir Path folder) {
        try (TestLog log = new TestLog(folder)) {
            Command.Builder create = Command.newBuilder();
            create.getCreateBuilder()
                    .setRequest("save")
                    .setDataset(DatasetWire.encode(Samples.RAIN).toBuilder().setName("means"))
                    .getSavedBuilder();
            log.append(create);
            Dataset means = log.view.dataset("means").orElseThrow();
            if (isAltered) {
                Halo wider = new Halo(1_000_000, means.halo().millis());
                log.append(Command.newBuilder().setBeginWidening(LoggedCatalog.widen(means, wider)));
            }

            log.append(Command.newBuilder().setDiscardUnsaved(means.id().toString()));

            assertThat(log.view.dataset("means").isPresent()).isEqualTo(isAltered);
        }
    }
}
