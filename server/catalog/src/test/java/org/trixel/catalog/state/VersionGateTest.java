package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Totals;

/** A log that begins in the oldest format. */
@SuppressWarnings("NullAway.Init") // By open.
class VersionGateTest {
    private static final UnknownFieldSet FUTURE = UnknownFieldSet.newBuilder()
            .addField(
                    999,
                    UnknownFieldSet.Field.newBuilder()
                            .addLengthDelimited(ByteString.EMPTY)
                            .build())
            .build();

    @TempDir
    Path folder;

    private TestLog log;

    @BeforeEach
    void open() {
        log = new TestLog(folder.resolve("log"), Samples.federation(5, 5, 5), StateFormat.OLDEST);
    }

    @AfterEach
    void close() {
        log.close();
    }

    static Stream<Proposal> futureProposals() {
        Command.Builder nested = Command.newBuilder();
        nested.getConfirmBuilder().addJobsBuilder().getRecordBuilder().setUnknownFields(FUTURE);
        Command.Builder barrier = Command.newBuilder().setConfirm(Command.Confirm.getDefaultInstance());
        return Stream.of(
                unchecked(Command.newBuilder().setUnknownFields(FUTURE)).build(),
                unchecked(nested).build(),
                unchecked(barrier).setUnknownFields(FUTURE).build(),
                unchecked(barrier).setCostClassValue(999).build());
    }

    @ParameterizedTest
    @MethodSource("futureProposals")
    void aReplicaStopsAtWhatItDoesNotKnowAndNoLeaderAppendsIt(Proposal proposal) {
        Head before = log.replica.head();

        assertThatThrownBy(() -> log.append(proposal)).hasMessageContainingAll("999", "does not know");

        assertThatThrownBy(log::confirm).hasMessageContaining("does not know");
        assertThatThrownBy(log.replica::checkNotCorrupt).hasMessageContaining("does not know");
        assertThat(log.replica.head()).isEqualTo(before);
        assertThat(ProposalCodec.isKnown(proposal)).isFalse();
    }

    @Test
    void aReplicaStopsAtAFormatThatItCannotRun() {
        assertThatThrownBy(() -> log.append(finalizeTo(StateFormat.NEWEST + 1))).hasMessageContaining("does not know");
        assertThat(log.view.format()).isEqualTo(StateFormat.OLDEST);
    }

    @Test
    void theFormatRisesOnlyIfNoMemberHasStartedSinceItWasAsked() {
        Command.Builder outdated = finalizeTo(StateFormat.NEWEST);
        log.register("a1", "disk-a1", 2, 0);

        assertThatThrownBy(() -> log.append(outdated)).hasMessageContaining("a1");
        assertThat(log.view.format()).isEqualTo(StateFormat.OLDEST);

        assertThat(log.append(finalizeTo(StateFormat.NEWEST))).isEqualTo(StateFormat.NEWEST);
        assertThat(log.append(outdated)).isEqualTo(StateFormat.NEWEST);
        assertThat(log.append(finalizeTo(StateFormat.OLDEST))).isEqualTo(StateFormat.NEWEST);
    }

    @Test
    void aReplicaOnWhichAnEntryHadAnotherEffectStopsAtTheNext() {
        log.append(finalizeTo(StateFormat.NEWEST));
        KeyValueStore store = new RocksStore(folder.resolve("odd"));
        try (CatalogReplica odd = new CatalogReplica(store, log.federation, 100, () -> {})) {
            odd.setFoundingFormat(() -> StateFormat.OLDEST);
            log.entries.forEach(odd::apply);
            assertThat(odd.head()).isEqualTo(log.replica.head());
            PendingWrites damage = new PendingWrites();
            damage.put(
                    CatalogTable.TOTALS.key.and(Samples.RAIN.id()),
                    Totals.newBuilder().setCells(1).build());
            store.write(damage);

            long version = log.commit(Samples.steps(log.view, 0));
            odd.apply(log.entries.getLast());
            log.confirm();

            assertThat(odd.historyOf(version)).isNotEqualTo(log.replica.historyOf(version));
            assertThatThrownBy(() ->
                            odd.apply(log.replica.entriesAfter(odd.index()).getFirst()))
                    .hasMessageContaining("another history");
        }
    }

    private Command.Builder finalizeTo(int format) {
        Command.Finalize.Builder command = Command.Finalize.newBuilder().setFormat(format);
        log.federation
                .members()
                .forEach(member ->
                        command.addReady(DiskTable.of(log.store, member.name()).orElseThrow()));
        return Command.newBuilder().setFinalize(command);
    }

    private static Proposal.Builder unchecked(Command.Builder command) {
        return Proposal.newBuilder().setCommand(command.build().toByteString());
    }
}
