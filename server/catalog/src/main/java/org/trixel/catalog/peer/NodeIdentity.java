package org.trixel.catalog.peer;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.IdentityRecord;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.federation.Member;

/**
 * A node's durable identity in the catalog: its disk incarnation, how often it has started, and the bootstrap that it
 * belongs to. The <i>disk incarnation</i> is a random id that is drawn for an empty data folder, and again if the
 * folder was rolled back. Seats and receipts name it, so a node that has lost data is not trusted for what its old disk
 * promised. Thread-safe.
 */
public final class NodeIdentity {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final DurableFile file;
    private final String node;
    private final long nonce = RANDOM.nextLong();
    private volatile IdentityRecord record;

    /** Reads the identity from its file, or draws a new one, and durably counts this start. */
    public NodeIdentity(Path folder, Member self) {
        this.file = new DurableFile(folder.resolve("identity"));
        this.node = self.name();
        this.record = file.read(IdentityRecord.parser())
                .orElseGet(() -> IdentityRecord.newBuilder().setDisk(newDisk()).build());
        save(record.toBuilder().setStarts(record.getStarts() + 1));
    }

    public VoterSeat seat() {
        return new VoterSeat(node, record.getDisk());
    }

    public Registration registration() {
        IdentityRecord now = record;
        return Registration.newBuilder()
                .setNode(node)
                .setDisk(now.getDisk())
                .setStarts(now.getStarts())
                .setNonce(nonce)
                .build();
    }

    public Optional<Bootstrap> bootstrap() {
        return Optional.of(record).filter(IdentityRecord::hasBootstrap).map(IdentityRecord::getBootstrap);
    }

    /** Empty before the bootstrap. */
    public String bootstrapId() {
        return record.getBootstrap().getId();
    }

    public synchronized void join(Bootstrap bootstrap) {
        save(record.toBuilder().setBootstrap(bootstrap));
    }

    /** The number of the latest recovery that fenced this node; 0 if none has. */
    public long fencedBy() {
        return record.getFencedBy();
    }

    public synchronized void fence(long recovery) {
        save(record.toBuilder().setFencedBy(recovery));
    }

    /** Gives up this disk's seat and receipts, as if it had been emptied. */
    public synchronized void renewDisk() {
        save(record.toBuilder().setDisk(newDisk()));
    }

    private void save(IdentityRecord.Builder next) {
        file.write(next.build());
        record = next.build();
    }

    private static String newDisk() {
        return HexFormat.of().toHexDigits(RANDOM.nextLong());
    }
}
