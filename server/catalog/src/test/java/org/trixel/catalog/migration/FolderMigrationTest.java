package org.trixel.catalog.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.IdentityRecord;
import org.trixel.catalog.v1.IngestRecord;
import org.trixel.catalog.v1.Registration;
import org.trixel.protocol.v1.JobRecord;

/** On a state that is written by hand. The end-to-end tests in {@code upgrades/} start on folders that releases wrote. */
class FolderMigrationTest {
    private static final JobRecord LARGE_JOB =
            JobRecord.newBuilder().setText("#".repeat(40_000)).build();

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aCrashAfterAnyWriteLeadsToTheSameFolder(int writes) throws IOException {
        Path whole = write("whole", 2, "ingest");
        Path crashed = write("crashed", 2, "ingest");
        FolderMigration.run(whole, "a1");
        try (KeyValueStore store = storeOf(crashed)) {
            AtomicInteger left = new AtomicInteger(writes);
            KeyValueStore crashing = Reflection.newProxy(KeyValueStore.class, (_, method, arguments) -> {
                Object result = method.invoke(store, arguments);
                if (method.getName().equals("write") && left.decrementAndGet() == 0) {
                    throw new IllegalStateException("crash");
                }
                return result;
            });
            assertThatThrownBy(() -> FolderMigration.migrate(crashing)).hasMessage("crash");
        }

        FolderMigration.run(crashed, "a1");

        assertThat(rowsOf(crashed, CatalogTable.values())).isEqualTo(rowsOf(whole, CatalogTable.values()));
        assertThat(identityOf(crashed).path())
                .hasSameBinaryContentAs(identityOf(whole).path());
        Head head = Head.parseFrom(
                rowsOf(crashed, CatalogTable.HEAD).values().iterator().next());
        assertThat(head.getFormat()).isEqualTo(6);
        assertThat(head.getBytesOfLargeJobs()).isEqualTo(LARGE_JOB.getSerializedSize());
    }

    @Test
    void aVersionsHistoryDependsOnItsRequestsAndNotOnHowFarTheReplicaHadCome() throws IOException {
        Path behind = write("behind", 2, "ingest");
        Path ahead = write("ahead", 2, "ingest");
        Path other = write("other", 2, "another ingest");
        try (KeyValueStore store = storeOf(ahead)) {
            PendingWrites rows = new PendingWrites();
            rows.put(
                    CatalogTable.INGEST_IDS.key.and("compaction"),
                    IngestRecord.newBuilder().setVersion(2).setSerial(10).build());
            store.write(rows);
        }

        for (Path folder : new Path[] {behind, ahead, other}) {
            FolderMigration.run(folder, "a1");
        }

        Map<ByteString, ByteString> histories = rowsOf(behind, CatalogTable.VERSION_HISTORIES);
        assertThat(rowsOf(ahead, CatalogTable.VERSION_HISTORIES)).hasSize(2).isEqualTo(histories);
        assertThat(rowsOf(other, CatalogTable.VERSION_HISTORIES).values())
                .doesNotContainAnyElementsOf(histories.values());
    }

    @Test
    void aFormatOfNoReleaseIsRefusedAndLeftAsItIs() {
        Path folder = write("a1", 4, "ingest");
        Map<ByteString, ByteString> before = rowsOf(folder, CatalogTable.values());

        assertThatThrownBy(() -> FolderMigration.run(folder, "a1")).hasMessageContaining("has format 4");

        assertThat(rowsOf(folder, CatalogTable.values())).isEqualTo(before);
    }

    @Test
    void anotherNodesFolderStaysThatNodes() throws IOException {
        Path folder = write("a1", 5, "ingest");

        FolderMigration.run(folder, "a2");

        assertThat(identityOf(folder).read(IdentityRecord.parser()))
                .map(IdentityRecord::getNode)
                .contains("a1");
    }

    /** The folder of a1, with an ingest, a drop and a large job. */
    private Path write(String name, int format, String ingest) {
        Path folder = root.resolve(name);
        PendingWrites rows = new PendingWrites();
        rows.put(
                CatalogTable.HEAD.key,
                Head.newBuilder().setFormat(format).setIndex(9).setVersion(2).build());
        rows.put(
                CatalogTable.DISKS.key.and("a1"),
                Registration.newBuilder().setNode("a1").setDisk("disk").build());
        rows.put(
                CatalogTable.INGEST_IDS.key.and(ingest),
                IngestRecord.newBuilder().setVersion(1).setSerial(5).build());
        rows.put(CatalogTable.JOBS.key.and("job"), LARGE_JOB);
        rows.put(
                CatalogTable.RECENT_ENTRIES.key.and(9),
                Entry.newBuilder().setIndex(9).build());
        UnknownFieldSet.Field request = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFromUtf8("drop"))
                .build();
        rows.put(
                CatalogTable.DROPS.key.and("rain"),
                DropRecord.newBuilder()
                        .setId("rain")
                        .setVersion(2)
                        .setIsCondemned(true)
                        .setUnknownFields(UnknownFieldSet.newBuilder()
                                .addField(3, request)
                                .build())
                        .build());
        try (KeyValueStore store = storeOf(folder)) {
            store.write(rows);
        }
        identityOf(folder)
                .write(IdentityRecord.newBuilder()
                        .setDisk("disk")
                        .setBootstrap(Bootstrap.newBuilder().setId("id"))
                        .build());
        return folder;
    }

    private static Map<ByteString, ByteString> rowsOf(Path folder, CatalogTable... tables) {
        Map<ByteString, ByteString> rows = new HashMap<>();
        try (KeyValueStore store = storeOf(folder)) {
            for (CatalogTable table : tables) {
                Rows.forEach(store, table, (key, row) -> rows.put(key.toByteString(), ByteString.copyFrom(row)));
            }
        }
        return rows;
    }

    private static KeyValueStore storeOf(Path folder) {
        return new RocksStore(folder.resolve("catalog/state"));
    }

    private static DurableFile identityOf(Path folder) {
        return new DurableFile(folder.resolve("catalog/identity"));
    }
}
