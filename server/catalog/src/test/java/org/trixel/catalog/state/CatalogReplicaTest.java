package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.StatePage;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.testing.RandomSearch;

/** However a replica is filled, it comes to the same bytes. */
class CatalogReplicaTest {
    @TempDir
    Path folder;

    /** Of the replica that was opened last. */
    @SuppressWarnings("NullAway.Init") // Each test opens a replica first.
    private KeyValueStore store;

    @Test
    void damagedCommandsNeitherCrashNorSplitReplicas() {
        Random random = RandomSearch.random();
        try (TestLog log = new TestLog(folder.resolve("first"))) {
            int refused = 0;
            for (int round = 0; round < 3000; round++) {
                log.commit(Samples.steps(log.view, round % 7)
                        .setHalo(ModelWire.encode(
                                log.view.dataset("rain").orElseThrow().ingestHalo())));
                Proposal damaged = damage(sample(log, random), random);
                if (!ProposalCodec.isKnown(damaged)) {
                    damaged = damaged.toBuilder()
                            .setCommand(Samples.withoutUnknownFields(damaged.getCommand()))
                            .build();
                }
                try {
                    // No leader appends any other, and only the replica's own refusals count.
                    if (ProposalCodec.isKnown(damaged)) {
                        log.append(damaged);
                    }
                } catch (TrixelException e) {
                    refused++;
                }
            }
            assertThat(refused).as("damage both harmless and not").isBetween(300, 2700);
            try (CatalogReplica second = open("second", log)) {
                log.entries.forEach(second::apply);
            }
            try (CatalogReplica reopened = open("second", log)) {
                assertThat(rows(store)).isEqualTo(rows(log.store));
                assertThat(reopened.view().datasets()).isEqualTo(log.view.datasets());
            }
        }
    }

    /** With all its seats, a majority's logs have the entry. */
    @ParameterizedTest
    @CsvSource({"13, true", "15, false"})
    void whileSeatsAreFewAnEntryIsSyncedBeforeItCountsAsApplied(int seats, boolean isSynced) {
        try (TestLog log = new TestLog(folder.resolve("first"))) {
            List<String> calls = new ArrayList<>();
            KeyValueStore rocks = new RocksStore(folder.resolve("second"));
            KeyValueStore watched = Reflection.newProxy(KeyValueStore.class, (_, method, arguments) -> {
                calls.add(method.getName());
                return method.invoke(rocks, arguments);
            });
            try (CatalogReplica witness = new CatalogReplica(watched, log.federation, 100, () -> {})) {
                log.entries.forEach(witness::apply);
                Entry.Builder next = Entry.newBuilder().setTerm(log.term);
                witness.apply(next.clone()
                        .setIndex(witness.index() + 1)
                        .addAllSeats(log.federation.members().stream()
                                .limit(seats)
                                .map(member -> member.name() + "_disk")
                                .toList())
                        .build());
                Command commit = Command.newBuilder()
                        .setCommit(Samples.steps(log.view, 0))
                        .build();
                calls.clear();

                witness.apply(next.setIndex(witness.index() + 1)
                        .setProposal(ProposalCodec.pack(commit))
                        .build());

                assertThat(witness.view().version()).isEqualTo(1);
                assertThat(calls.lastIndexOf("sync") > calls.lastIndexOf("write"))
                        .isEqualTo(isSynced);
            }
        }
    }

    @Test
    void aCopyReplacesTheStateUnderAReadersHands() throws IOException {
        try (TestLog log = new TestLog(folder.resolve("first"));
                CatalogReplica behind = open("behind", log)) {
            log.commit(Samples.steps(log.view, 0, 1, 2));
            log.entries.forEach(behind::apply);
            StoredBatch held = behind.view()
                    .batches(Samples.RAIN.id(), TimeRange.ALWAYS, 1)
                    .getFirst();

            log.delete(Samples.deleteHours(1, 2));
            log.beginWidening(new Halo(5, Samples.HOUR));
            copy(log.replica, behind);
            assertThat(rows(store)).isEqualTo(rows(log.store));
            assertThat(behind.view().datasets()).isEqualTo(log.view.datasets());
            assertThat(List.of(held.isVisible(1, 1), held.isVisible(1, 2), held.isVisible(2, 2)))
                    .containsExactly(true, false, true);

            log.confirm("job");
            log.entries.forEach(behind::apply);
            assertThat(rows(store)).as("old entries are skipped").isEqualTo(rows(log.store));
        }
    }

    @Test
    void aBadCopyChangesNothingAndLeavesNothingBehind() throws IOException {
        try (TestLog log = new TestLog(folder.resolve("first"));
                CatalogReplica behind = open("behind", log)) {
            behind.apply(log.entries.getFirst());

            assertThatThrownBy(() -> copy(log.replica, behind, CatalogReplicaTest::withRottenTables))
                    .hasMessageContaining("corrupt");
            assertThatThrownBy(() -> copy(
                            log.replica,
                            behind,
                            page -> page.toBuilder().setFile("../x").build()))
                    .hasMessageContaining("named");

            assertThat(behind.index()).isZero();
            assertThat(folder.resolve("first/transfers")).isEmptyDirectory();
            assertThat(folder.resolve("behind/transfers")).isEmptyDirectory();
        }
    }

    @Test
    void aCrashInTheMiddleOfAnInstallationLeavesTheOldState() throws IOException {
        try (TestLog log = new TestLog(folder.resolve("first"))) {
            try (CatalogReplica second = open("second", log)) {
                copy(log.replica, second);
            }
            Files.move(folder.resolve("second/state"), folder.resolve("second/transfers/replaced"));

            try (CatalogReplica reopened = open("second", log)) {
                assertThat(reopened.index()).isEqualTo(log.replica.index());
                assertThat(rows(store)).isEqualTo(rows(log.store));
            }
        }
    }

    @Test
    void aReplicaNeverGoesBackOrSkips() throws IOException {
        try (TestLog log = new TestLog(folder.resolve("first"));
                CatalogReplica behind = open("behind", log)) {
            behind.apply(log.entries.getFirst());
            copy(behind, log.replica);
            assertThat(log.view.datasets()).hasSize(3);
            assertThatThrownBy(() -> behind.apply(log.entries.get(2))).hasMessageContaining("cannot follow");
        }
    }

    @Test
    void onlyTheLatestEntriesAreKept() {
        try (TestLog log = new TestLog(folder)) {
            IntStream.range(0, 200).forEach(_ -> log.confirm());
            int last = log.entries.size() - 1;
            assertThat(log.replica.entriesAfter(last - 100))
                    .map(kept -> kept.toBuilder().clearHistoryBefore().build())
                    .isEqualTo(log.entries.subList(last - 99, last + 1));
            assertThat(log.replica.entriesAfter(last - 101)).isEmpty();
        }
    }

    @Test
    void aManifestCutShortAnywhereLeavesAnEarlierStateOrNone() throws IOException {
        try (TestLog log = new TestLog(folder.resolve("first"))) {
            int early = log.entries.size();
            log.commit(Samples.steps(log.view, 0));
            for (int tenths = 1; tenths < 10; tenths++) {
                String name = "cut" + tenths;
                // The second start turns the first one's log into a table, which only the manifest names.
                for (List<Entry> entries : List.of(log.entries.subList(0, early), log.entries)) {
                    try (CatalogReplica replica = open(name, log)) {
                        entries.forEach(replica::apply);
                    }
                }
                cutManifest(folder.resolve(name).resolve("state"), tenths);
                try (CatalogReplica reopened = open(name, log)) {
                    log.entries.forEach(reopened::apply);
                    assertThat(rows(store)).as(name).isEqualTo(rows(log.store));
                }
            }
        }
    }

    private static void cutManifest(Path state, int tenths) throws IOException {
        Path manifest = state.resolve(Files.readString(state.resolve("CURRENT")).strip());
        byte[] bytes = Files.readAllBytes(manifest);
        Files.write(manifest, Arrays.copyOf(bytes, bytes.length * tenths / 10));
    }

    @Test
    void aDamagedStoreIsSetAsideAndFilledAgain() throws IOException {
        try (TestLog log = new TestLog(folder.resolve("first"))) {
            try (CatalogReplica second = open("second", log)) {
                log.entries.forEach(second::apply);
            }
            Files.writeString(folder.resolve("second/state/CURRENT"), "rot");
            try (CatalogReplica reopened = open("second", log)) {
                assertThat(reopened.index()).isEqualTo(-1);
                log.entries.forEach(reopened::apply);
                assertThat(rows(store)).isEqualTo(rows(log.store));
            }
        }
    }

    private CatalogReplica open(String name, TestLog log) {
        store = new RocksStore(folder.resolve(name).resolve("state"));
        return new CatalogReplica(store, log.federation, 100, () -> {});
    }

    private static void copy(CatalogReplica from, CatalogReplica to) throws IOException {
        copy(from, to, page -> page);
    }

    private static void copy(CatalogReplica from, CatalogReplica to, UnaryOperator<StatePage> onTheWay)
            throws IOException {
        List<StatePage> pages = new ArrayList<>();
        from.export(pages::add);
        try (StateCopy copy = to.beginCopy()) {
            for (StatePage page : pages) {
                copy.add(onTheWay.apply(page));
            }
            to.install(copy);
        }
    }

    private static StatePage withRottenTables(StatePage page) {
        byte[] part = page.getPart().toByteArray();
        if (page.getFile().endsWith(".sst")) {
            part[10] ^= 1;
        }
        return page.toBuilder().setPart(ByteString.copyFrom(part)).build();
    }

    private static List<List<ByteString>> rows(KeyValueStore store) {
        List<List<ByteString>> rows = new ArrayList<>();
        store.scan(
                CatalogTable.HEAD.key,
                CatalogTable.RECENT_ENTRIES.key,
                (key, value) -> rows.add(List.of(key.toByteString(), ByteString.copyFrom(value))));
        return rows;
    }

    private static Command sample(TestLog log, Random random) {
        Command.Builder command = Command.newBuilder();
        switch (random.nextInt(5)) {
            case 0 -> command.setCommit(Samples.steps(log.view, 1, 2, 3));
            case 1 -> command.setDelete(Samples.deleteHours(1, 3));
            case 2 ->
                command.getCreateBuilder()
                        .setDataset(DatasetWire.encode(Samples.RAIN).toBuilder().setName("d" + random.nextInt(20)));
            case 3 ->
                command.getConfirmBuilder()
                        .addJobsBuilder()
                        .setRecord(Samples.job("job"))
                        .setPinned(true);
            default -> command.setBeginWidening(log.widen(Halo.DEFAULT));
        }
        return command.build();
    }

    private static Proposal damage(Command command, Random random) {
        byte[] bytes = command.toByteArray();
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        return ProposalCodec.pack(command).toBuilder()
                .setCommand(ByteString.copyFrom(bytes))
                .setGzipped(random.nextInt(50) == 0)
                .build();
    }
}
