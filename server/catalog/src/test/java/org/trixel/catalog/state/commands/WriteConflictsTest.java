package org.trixel.catalog.state.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.Samples.assertRefused;
import static org.trixel.catalog.Samples.deleteHours;
import static org.trixel.catalog.Samples.steps;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;

/** A write that reaches the log late undoes nothing that its client had not seen. */
class WriteConflictsTest {
    private TestLog log;
    private IngestRegistry ingestRegistry;

    @BeforeEach
    void open(@TempDir Path folder) {
        log = new TestLog(folder);
        ingestRegistry = log.replica.ingests((command, _) -> log.append(command.toBuilder()));
    }

    @AfterEach
    void close() {
        log.close();
    }

    @Test
    void aLateIngestDoesNotReplaceANewerOneUntilItsClientAsksAgain() {
        IngestManifest.Builder late = steps(log.view, 0, 1);
        log.commit(steps(log.view, 1, 2));

        assertConflicts(commit(late));
        assertThat(ingestRegistry.stateOf(idOf(late))).isInstanceOf(IngestState.Open.class);
        assertThat(ingestRegistry.outcomeOf(idOf(late))).isEmpty();

        assertThat(log.append(commit(late.setSeenVersion(1)))).isEqualTo(2);
        log.commit(steps(log.view, 0, 1));
        assertThat(log.append(commit(late.setSeenVersion(0)))).as("a repeat").isEqualTo(2);
        assertThat(ingestRegistry.outcomeOf(idOf(late))).contains(outcome(2, 1));
    }

    @Test
    void aLateIngestDoesNotUndoADeleteEvenOfNothing() {
        IngestManifest.Builder step = steps(log.view, 5);
        IngestManifest.Builder granule = granule("orbit");
        log.delete(deleteHours(5, 6));
        log.delete(Samples.delete(Samples.SWATH).setGranule("orbit").build());

        assertConflicts(commit(step));
        assertConflicts(commit(granule));
    }

    @Test
    void writesToOtherUnitsAreNoConflict() {
        IngestManifest.Builder step = steps(log.view, 5);
        log.commit(steps(log.view, 4));
        log.delete(deleteHours(0, 5));
        log.delete(deleteHours(6, 9));
        log.delete(Samples.delete(Samples.SWATH).setGranule("other").build());

        log.append(commit(step));
        log.append(commit(granule("orbit")));
        log.append(delete(deleteHours(0, 5)));
        assertThat(ingestRegistry.outcomeOf(idOf(step))).contains(outcome(5, 0));
    }

    @Test
    void aDeleteIsNotForgottenAmongMany() {
        IngestManifest.Builder late = steps(log.view, 5);
        for (int other = 0; other <= WriteConflicts.MAX_TOMBSTONES_READ; other++) {
            log.delete(deleteHours(0, 1));
        }
        log.delete(deleteHours(5, 6));

        assertConflicts(commit(late));
        log.commit(late);
    }

    @Test
    void aLateDeleteDoesNotRemoveANewerIngest() {
        log.commit(steps(log.view, 1));
        log.commit(granule("orbit"));

        assertConflicts(delete(deleteHours(0, 5)));
        assertConflicts(delete(Samples.delete(Samples.SWATH)
                .setGranule("orbit")
                .setSeenVersion(1)
                .build()));
    }

    @Test
    void aLateDropRemovesNeitherANewerIngestNorANewerDataset() {
        log.commit(steps(log.view, 1));
        assertConflicts(drop("late", 0));

        log.append(drop("other", 1));
        log.create("again", Samples.RAIN);
        assertConflicts(drop("late", 1));
    }

    @Test
    void aVersionFromTheFutureIsRefused() {
        assertRefused(
                ErrorCode.BAD_ARGUMENT,
                () -> log.append(commit(steps(log.view, 0).setSeenVersion(1))));
        assertRefused(
                ErrorCode.BAD_ARGUMENT,
                () -> log.append(
                        delete(deleteHours(0, 1).toBuilder().setSeenVersion(1).build())));
        assertRefused(ErrorCode.BAD_ARGUMENT, () -> log.append(drop("early", 1)));
    }

    private void assertConflicts(Command.Builder write) {
        long before = log.view.version();
        assertRefused(ErrorCode.WRITE_CONFLICT, () -> log.append(write));
        assertThat(log.view.version()).isEqualTo(before);
    }

    private IngestManifest.Builder granule(String name) {
        return Samples.manifest(Samples.SWATH)
                .addGranules(name)
                .addBatches(Samples.batch(log.view, new TimeRange(0, 1), List.of(Samples.tile(0)), IntStream.of(0)));
    }

    private static Committed outcome(long version, long replaced) {
        return Committed.newBuilder().setVersion(version).setReplaced(replaced).build();
    }

    private static UUID idOf(IngestManifest.Builder manifest) {
        return UUID.fromString(manifest.getIngest());
    }

    private static Command.Builder commit(IngestManifest.Builder manifest) {
        return Command.newBuilder().setCommit(manifest);
    }

    private static Command.Builder delete(DeleteRequest request) {
        return Command.newBuilder().setDelete(request);
    }

    private static Command.Builder drop(String request, long seenVersion) {
        return Command.newBuilder()
                .setDrop(Command.Drop.newBuilder()
                        .setRequest(request)
                        .setName("rain")
                        .setSeenVersion(seenVersion));
    }
}
