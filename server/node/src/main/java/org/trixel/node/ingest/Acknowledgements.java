package org.trixel.node.ingest;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Receipt;

/**
 * The last step of every write of cells, be it a single ingest, a bulk ingest or a save, and be it the first try or a
 * repeat. A commit may wait for minutes after its copies were counted, and nodes may be lost meanwhile. So this returns
 * only once the version's pieces meet the copy rule on nodes that answer now. Where they fall short, it has other nodes
 * stand in. If that fails too, the write is not acknowledged, though it has taken effect. Thread-safe.
 */
record Acknowledgements(PeerNetwork network, Catalog catalog) {
    /** No count is newer than a round trip. One that began this recently is not made again. */
    private static final Duration FRESH = Duration.ofSeconds(1);

    private static final Duration PAUSE = Duration.ofMillis(200);

    /** For a version that one entry has made. */
    void awaitIngest(UUID ingest, Optional<Stopwatch> sinceCounted, Duration timeout) {
        long version = catalog.ingests().outcomeOf(ingest).orElseThrow().getVersion();
        awaitEntries(version, timeout);
        // While the federation grows, the commit may have been checked against a weaker rule.
        if ((sinceCounted.filter(Acknowledgements::isFresh).isEmpty()
                        || catalog.view().isGrowing())
                && catalog.ingests().stateOf(ingest) instanceof IngestState.Committed(long serial)) {
            awaitCopies(
                    version,
                    () -> catalog.compactions().lastSerial() < serial
                            ? Set.of(serial)
                            : catalog.bulkIngests().serialsOf(catalog.ingests().datasetOf(ingest), version),
                    timeout);
        }
    }

    /** For any version. It reads the index of the dataset's batches. */
    void awaitVersion(DatasetId dataset, long version, Duration timeout) {
        awaitEntries(version, timeout);
        awaitCopies(version, () -> catalog.bulkIngests().serialsOf(dataset, version), timeout);
    }

    private void awaitEntries(long version, Duration timeout) {
        catalog.awaitVersion(version, timeout);
        new Witnesses(network, catalog.view()).awaitSafe(timeout);
    }

    /** @param serials of the batches that have the version's cells, which a compaction changes */
    private void awaitCopies(long version, Supplier<Set<Long>> serials, Duration timeout) {
        StandIns standIns = new StandIns(network, catalog.view(), timeout);
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        Set<String> unready = new LinkedHashSet<>();
        for (long fewestLacking = Long.MAX_VALUE; ; InterruptibleWaits.sleep(PAUSE)) {
            boolean isLast = idleTimeout.isOver();
            unready.retainAll(notLiving(unready));
            Stopwatch age = new Stopwatch();
            AtomicLong lacking = new AtomicLong();
            Consumer<List<CopyCount.Shortfall>> mend = shortfalls -> {
                shortfalls.forEach(each -> lacking.addAndGet(each.copies().size()));
                if (!isLast) {
                    standIns.makeUp(shortfalls);
                }
            };
            Set<Long> counted = serials.get();
            List<Receipt> witnesses = new CopyCount(network, catalog.view(), unready, mend).run(counted);
            if (lacking.get() == 0
                    && counted.containsAll(serials.get())
                    && (isFresh(age) || areLiving(witnesses, unready))) {
                return;
            }
            if (lacking.get() < fewestLacking && fewestLacking != Long.MAX_VALUE) {
                idleTimeout.progressed();
            } else if (isLast) {
                throw tooFew(version);
            }
            fewestLacking = Math.min(fewestLacking, lacking.get());
        }
    }

    private static boolean isFresh(Stopwatch sinceCounted) {
        return sinceCounted.elapsed().compareTo(FRESH) < 0;
    }

    private Set<String> notLiving(Collection<String> nodes) {
        Set<String> silent = new LinkedHashSet<>(nodes);
        new Witnesses(network, catalog.view())
                .ofLivingNodes(
                        List.copyOf(nodes),
                        name -> Receipt.newBuilder().setNode(name).build())
                .forEach(silent::remove);
        return silent;
    }

    /** @param unready gets those that gave receipts and are not living, so that the next count does without them */
    private boolean areLiving(List<Receipt> witnesses, Set<String> unready) {
        return !unready.addAll(notLiving(Lists.transform(witnesses, Receipt::getNode)))
                && witnesses.stream().allMatch(witness -> CopyCount.isCurrent(catalog.view(), witness));
    }

    private TrixelException tooFew(long version) {
        return new TrixelException(
                ErrorCode.TOO_FEW_COPIES,
                "The cells were committed as version %d, but nodes were lost meanwhile, and too few copies remain to survive"
                        + " %s. Keep the files. See 'trixel status', bring nodes back, and repeat the command.",
                version,
                catalog.view().copyRule().description());
    }
}
