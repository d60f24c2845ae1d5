package org.trixel.node.rpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.v1.LedgerRow;
import org.trixel.protocol.v1.Traffic;
import org.trixel.protocol.v1.TrafficReport;
import org.trixel.protocol.v1.Usage;

/**
 * One job's page of the {@link JobTrafficLedger} at this node: a row of its own, and the latest that it has heard of
 * other nodes' rows. Only a row's writer changes it, so to hear a row twice, or late, does no harm. Thread-safe.
 */
final class JobAccount {
    /** A node that has restarted, or has forgotten the job, begins a new row beside its old one. */
    private final long writer = UUID.randomUUID().getLeastSignificantBits();

    /** Serialised, which takes a third of the heap. */
    private final Map<Long, byte[]> others = new HashMap<>();

    /** The rows that came straight from writers at other sites. This node reports them in case those die. */
    private final Set<Long> witnessed = new HashSet<>();

    /** Held while a tally is taken for the limit. */
    final Semaphore tallying = new Semaphore(1);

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
        return LedgerRow.newBuilder()
                .setWriter(writer)
                .setRevision(revision)
                .setSent(sent)
                .build();
    }

    synchronized TrafficReport report() {
        TrafficReport.Builder report = TrafficReport.newBuilder().setSent(sent).addRows(ownRow());
        witnessed.forEach(other -> report.addRows(parse(requireNonNull(others.get(other)))));
        return report.build();
    }

    /** The sum of all rows. */
    synchronized Usage total() {
        return others.values().stream().map(row -> parse(row).getSent()).reduce(sent, UsageCounters::sum);
    }

    /** Of all rows. */
    synchronized long crossSiteBytes() {
        return crossSiteBytes(sent) + crossSiteBytesOfOthers;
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
