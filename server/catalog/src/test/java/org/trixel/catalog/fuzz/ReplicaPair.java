package org.trixel.catalog.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ParsedSize;

/**
 * Two replicas of one log, one of which is restarted now and then. It counts what each entry costs, apart from the
 * meter.
 */
final class ReplicaPair implements AutoCloseable {
    /** Garbage included, and so a measure of work that does not depend on the machine's load. */
    private static final long MAX_ALLOCATED_BYTES = 32L << 30;

    private static final long MAX_WRITTEN_BYTES = 400 << 20;
    /** Every entry writes it. */
    private static final int MAX_HEAD_BYTES = 8 << 10;

    /** Of a command that the fuzzer parses itself, in the heap that it shares with both replicas. */
    private static final long MAX_PARSED_BYTES = 32 << 20;

    private static final int ENTRIES_A_RESTART = 151;
    private static final long MILLIS_AN_ENTRY = 100;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Federation FEDERATION = Samples.federation(5, 5, 5);

    private final Path folder;
    private final KeyValueStore store;
    private final CatalogReplica replica;
    private KeyValueStore secondStore;
    private CatalogReplica second;
    private long writtenBytes;

    ReplicaPair(Path folder) {
        this.folder = folder;
        store = countingWrites(new RocksStore(folder.resolve("first")));
        replica = open(store);
        secondStore = new RocksStore(folder.resolve("second"));
        second = open(secondStore);
    }

    CatalogView view() {
        return replica.view();
    }

    CatalogReplica replica() {
        return replica;
    }

    Optional<ErrorCode> apply(Command.Builder command) {
        return apply(command.build().toByteString());
    }

    /** Returns the refusal, if there is one. */
    Optional<ErrorCode> apply(ByteString command) {
        long index = replica.index() + 1;
        Proposal.Builder proposal = Proposal.newBuilder()
                .setId(ByteString.copyFromUtf8("entry " + index))
                .setCommand(command)
                .setTimeMillis(index * MILLIS_AN_ENTRY);
        Entry entry = Entry.newBuilder().setIndex(index).setProposal(proposal).build();
        if (!ProposalCodec.isKnown(entry.getProposal())) {
            assertThatThrownBy(() -> second.apply(entry)).hasMessageContaining("does not know");
            restartSecond();
            // The rest of it may be a command that no other mutation makes.
            ByteString known = isCheapToParse(command) ? Samples.withoutUnknownFields(command) : command;
            return known.equals(command) ? Optional.of(ErrorCode.IO_FAILURE) : apply(known);
        }
        writtenBytes = 0;
        long allocatedBytes = -THREADS.getCurrentThreadAllocatedBytes();
        Object outcome = outcomeAt(replica, entry);
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        if (allocatedBytes > 1 << 20) {
            System.out.printf(
                    "  %s: %d bytes, %d allocated, %d written%n",
                    outcome, command.size(), allocatedBytes, writtenBytes);
        }
        assertThat(allocatedBytes).as("bytes allocated").isLessThan(MAX_ALLOCATED_BYTES);
        assertThat(writtenBytes).as("bytes written").isLessThan(MAX_WRITTEN_BYTES);
        assertThat(replica.head().getSerializedSize()).as("bytes of the head").isLessThan(MAX_HEAD_BYTES);
        if (index % ENTRIES_A_RESTART == 0) {
            restartSecond();
        }
        assertThat(outcomeAt(second, entry)).as("the second replica's outcome").isEqualTo(outcome);
        return outcome instanceof ErrorCode refusal ? Optional.of(refusal) : Optional.empty();
    }

    private static boolean isCheapToParse(ByteString command) {
        try {
            return command.size() + ParsedSize.of(Command.getDescriptor(), command.newInput()) <= MAX_PARSED_BYTES;
        } catch (IOException _) {
            return false;
        }
    }

    /** If these were refused once, they would be for ever: no job would be confirmed, and nothing collected. */
    void checkMaintenanceGoesOn() {
        assertThat(apply(Command.newBuilder().setConfirm(Command.Confirm.getDefaultInstance())))
                .isEmpty();
        assertThat(apply(Command.newBuilder().setCollect(Command.CollectGarbage.getDefaultInstance())))
                .isEmpty();
    }

    /** Reads what every node does unasked, after a start. */
    void checkStateIsReadableAndAgreed() {
        restartSecond();
        CatalogView view = second.view();
        view.datasets().forEach(dataset -> view.summary(dataset.name()));
        view.datasets()
                .forEach(dataset ->
                        view.bucketStatistics(dataset.id(), TimeRange.ALWAYS, view.version(), Integer.MAX_VALUE));
        for (var page = view.ingestsAfter(-1, 4096); !page.isEmpty(); ) {
            page = view.ingestsAfter(page.getLast().serial(), 4096);
        }
        assertThat(digest(secondStore)).as("the second replica's rows").isEqualTo(digest(store));
    }

    private void restartSecond() {
        second.close();
        secondStore = new RocksStore(folder.resolve("second"));
        second = open(secondStore);
    }

    private static CatalogReplica open(KeyValueStore store) {
        return new CatalogReplica(store, FEDERATION, 2, () -> {});
    }

    private static Object outcomeAt(CatalogReplica replica, Entry entry) {
        CompletableFuture<Long> outcome = replica.expect(entry.getProposal());
        replica.apply(entry);
        return outcome.isCompletedExceptionally()
                ? ((TrixelException) outcome.exceptionNow()).code()
                : outcome.resultNow();
    }

    private KeyValueStore countingWrites(KeyValueStore real) {
        return Reflection.newProxy(KeyValueStore.class, (_, method, arguments) -> {
            if (method.getName().equals("write")) {
                for (PendingWrites.Change change : ((PendingWrites) arguments[0]).list()) {
                    writtenBytes += change.key().length() + (change.value() == null ? 0 : change.value().length);
                }
            }
            try {
                return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private static HashCode digest(KeyValueStore store) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        store.scan(StoreKey.of((byte) 0), StoreKey.of(Byte.MAX_VALUE), (key, value) -> {
            hasher.putBytes(key.toByteString().asReadOnlyByteBuffer()).putBytes(value);
            return true;
        });
        return hasher.hash();
    }

    @Override
    public void close() {
        replica.close();
        second.close();
        try {
            MoreFiles.deleteRecursively(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
