package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.Calendar;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.CreateRequest;
import org.trixel.protocol.v1.DropRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.UpgradeRequest;
import org.trixel.protocol.v1.UpgradeStatus;

class DatasetClientTest {
    @Test
    void aDropThatCouldNotBeUndoneIsNotLeftToAnEarlierNode() {
        for (int siteSize : new int[] {0, 1}) {
            try (TrixelClient client = atNodeOfFormat6(siteSize)) {
                assertThatThrownBy(() -> client.dropDataset("rain")).hasMessageContaining("--purge");
            }
        }
    }

    @Test
    void norAreRunningTotals() {
        Schema schema = new Schema(
                new RectilinearGrid(new int[] {0}, new int[] {0}),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("tp", "mm", List.of()).with(TimeSampling.RUNNING_TOTAL)));
        try (TrixelClient client = atNodeOfFormat6(0)) {
            assertThatThrownBy(() -> client.createDataset(new Dataset("rain", schema, Halo.NONE, Map.of())))
                    .hasMessageContaining("earlier release");
        }
    }

    /** @param siteSize 0 from release 517434b7 */
    private static TrixelClient atNodeOfFormat6(int siteSize) {
        Dialer dialer = (_, _) -> new ScriptedChannel(request -> switch (request) {
            case UpgradeRequest _ -> UpgradeStatus.newBuilder().setFormat(6).build();
            case DropRequest _ -> Committed.getDefaultInstance();
            case CreateRequest _ -> Empty.getDefaultInstance();
            default -> Pong.newBuilder().setReady(true).setSiteSize(siteSize).build();
        });
        return new TrixelClient(List.of("node:1"), dialer, Duration.ofMinutes(1));
    }
}
