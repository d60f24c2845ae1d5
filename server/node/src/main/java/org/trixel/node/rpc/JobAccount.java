package org.trixel.node.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.LedgerRow;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.TrafficReport;
import org.trixel.protocol.v1.Usage;

/**
 * One job's page of the {@link JobTrafficLedger} at this node: a row of its own, and the latest that it has heard of
 * other nodes' rows. Only a row's writer changes it, so to hear a row twice, or late, does no harm. Thread-safe.
 */
final class JobAccount {
    /** A job with more broken calls than this is so wide that a tally of its site costs it little. */
    private static final int MAX_NAMED = 32;

    static final Usage GAP = Usage.newBuilder().setHasGaps(true).build();

    /** A node that has restarted, or has forgotten the job, begins a new row beside its old one. */
    private final long writer = UUID.randomUUID().getLeastSignificantBits();

    /** Serialised, which takes a third of the heap. */
    private final Map<Long, byte[]> others = new HashMap<>();

    /** The rows that came straight from writers at other sites. This node reports them in case those die. */
    private final Set<Long> witnessed = new HashSet<>();

    /** The callees of this node's calls that are under way, or were broken off. */
    private final Multiset<String> unfinished = LinkedHashMultiset.create();

    /** Held while this node, as a sender, checks the job against its limit. */
    final Semaphore checking = new Semaphore(1);

    /** Held while this node, as the bookkeeper, takes a tally. */
    final Semaphore tallying = new Semaphore(1);

    IdleTimeout lastTally = new IdleTimeout(Duration.ZERO);
    volatile long talliesBegun;

    private boolean hasUnnamedGap;

    /** What the bookkeeper last said that the others had sent between sites. */
    private long leastOfOthers;

    private Usage sent = Usage.getDefaultInstance();
    private long revision;
    private long crossSiteBytesOfOthers;

    /** All the bytes that were ever to be sent to other sites, and how many of them the last tally has covered. */
    private long charged;

    private long tallied;

    synchronized void add(Usage usage) {
        sent = UsageCounters.sum(sent, usage);
        revision++;
    }

    synchronized void calling(String callee) {
        unfinished.add(callee);
    }

    synchronized void finished(String callee) {
        unfinished.remove(callee);
    }

    /** Notes that rows may be missing, but only those of the unfinished calls. */
    void noteBrokenCall() {
        add(GAP);
    }

    /** Notes that rows of any node may be missing. */
    synchronized void noteGap() {
        hasUnnamedGap = true;
        add(GAP);
    }

    /** The nodes to ask for the rows that are missing, unless some row has gaps that it does not name. */
    synchronized Optional<List<String>> unheard() {
        List<LedgerRow> gapped =
                allRows().stream().filter(row -> row.getSent().getHasGaps()).toList();
        return gapped.stream().allMatch(LedgerRow::getNamesItsGaps)
                ? Optional.of(gapped.stream()
                        .flatMap(row -> row.getUnfinishedList().stream())
                        .distinct()
                        .sorted()
                        .toList())
                : Optional.empty();
    }

    /** @param total of all nodes, when this one's row was as given */
    synchronized void hearTotal(long total, LedgerRow own) {
        leastOfOthers = total - crossSiteBytes(own.getSent());
    }

    /** Records a message to another site, unless {@code check} refuses the new total. Returns a mark for a tally. */
    synchronized long charge(Traffic message, LongConsumer check) {
        long bytes = UsageCounters.total(message);
        check.accept(crossSiteBytes() + bytes);
        add(Usage.newBuilder().setCrossSite(message).build());
        charged += bytes;
        return charged;
    }

    /** Takes back bytes that were charged, and then not sent. */
    void refund(Traffic unsent) {
        add(Usage.newBuilder()
                .setCrossSite(UsageCounters.combine(unsent, unsent, (bytes, _) -> -bytes))
                .build());
    }

    synchronized long mark() {
        return charged;
    }

    synchronized long bytesUntalliedAt(long mark) {
        return mark - tallied;
    }

    synchronized void talliedUpTo(long mark) {
        tallied = mark;
    }

    /** Returns the latest that is known of that row. */
    synchronized LedgerRow hear(LedgerRow row) {
        if (row.getWriter() == writer) {
            return ownRow();
        }
        LedgerRow known = parse(others.getOrDefault(row.getWriter(), new byte[0]));
        if (row.getRevision() < known.getRevision()) {
            return known;
        }
        others.put(row.getWriter(), row.toByteArray());
        crossSiteBytesOfOthers += crossSiteBytes(row.getSent()) - crossSiteBytes(known.getSent());
        return row;
    }

    /** For a row that its writer has sent from another site. */
    synchronized void witness(LedgerRow row) {
        if (hear(row).getWriter() != writer) {
            witnessed.add(row.getWriter());
        }
    }

    synchronized LedgerRow ownRow() {
        LedgerRow.Builder row =
                LedgerRow.newBuilder().setWriter(writer).setRevision(revision).setSent(sent);
        if (sent.getHasGaps() && !hasUnnamedGap && unfinished.elementSet().size() <= MAX_NAMED) {
            row.addAllUnfinished(unfinished.elementSet()).setNamesItsGaps(true);
        }
        return row.build();
    }

    private List<LedgerRow> allRows() {
        return Stream.concat(Stream.of(ownRow()), others.values().stream().map(JobAccount::parse))
                .toList();
    }

    synchronized TrafficReport report(boolean withAllRows) {
        if (withAllRows && !unfinished.isEmpty()) {
            // The asker's call has been broken off, so these are about to be.
            noteBrokenCall();
        }
        TrafficReport.Builder report = TrafficReport.newBuilder().setSent(sent).addRows(ownRow());
        (withAllRows ? others.keySet() : witnessed)
                .forEach(other -> report.addRows(parse(requireNonNull(others.get(other)))));
        return report.build();
    }

    /** The sum of all rows. */
    synchronized Usage total() {
        return others.values().stream().map(row -> parse(row).getSent()).reduce(sent, UsageCounters::sum);
    }

    /** Of all rows. */
    synchronized long crossSiteBytes() {
        return crossSiteBytes(sent) + Math.max(crossSiteBytesOfOthers, leastOfOthers);
    }

    private static LedgerRow parse(byte[] row) {
        try {
            return LedgerRow.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }

    private static long crossSiteBytes(Usage usage) {
        return UsageCounters.total(usage.getCrossSite());
    }
}
