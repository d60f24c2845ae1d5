package org.trixel.catalog.peer;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.DiskMark;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.store.DurableFile;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.IdentityRecord;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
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
    private final Path folder;
    private final String node;
    private final long nonce = RANDOM.nextLong();
    private volatile IdentityRecord record;
    private volatile String drawnDisk = "";

    /**
     * Reads the identity from its file, or draws a new one, and durably counts this start.
     *
     * @throws TrixelException if the disk is another node's, or has led a catalog of its own
     */
    public NodeIdentity(Path folder, Member self) {
        this.file = fileIn(folder);
        this.folder = folder;
        this.node = self.name();
        this.record = file.read(IdentityRecord.parser())
                .orElseGet(() -> IdentityRecord.newBuilder()
                        .setNode(node)
                        .setFormat(StateFormat.OLDEST)
                        .setDisk(newDisk())
                        .build());
        checkOwn(record, folder, self);
        if (!record.getForkedFrom().isEmpty()) {
            throw forkedError();
        }
        countStart();
    }

    /** Once this is registered, the receipts and proofs of all earlier starts have lapsed. */
    public synchronized void countStart() {
        save(record.toBuilder().setStarts(record.getStarts() + 1));
    }

    /**
     * Refuses the catalog's folder of another node, or of another release. It writes nothing, so that the folder's owner
     * can still use it.
     */
    public static void checkOwn(Path folder, Member self) {
        fileIn(folder).read(IdentityRecord.parser()).ifPresent(record -> checkOwn(record, folder, self));
    }

    private static void checkOwn(IdentityRecord record, Path folder, Member self) {
        StateFormat.check(Math.max(StateFormat.OLDEST, record.getFormat()));
        if (!record.getNode().equals(self.name())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The data in %s belongs to node %s, not to %s. Give each node its own data folder, or an empty one.",
                    folder,
                    record.getNode(),
                    self.name());
        }
    }

    private static DurableFile fileIn(Path folder) {
        return new DurableFile(folder.resolve("identity"));
    }

    public VoterSeat seat() {
        return new VoterSeat(node, record.getDisk());
    }

    public boolean isDiskDrawnSinceStart() {
        return drawnDisk.equals(record.getDisk());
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

    /** Notes the state's format, so that an earlier release refuses the folder before it opens anything there. */
    public synchronized void raiseFormat(int format) {
        if (format > Math.max(StateFormat.OLDEST, record.getFormat())) {
            save(record.toBuilder().setFormat(format));
        }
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
        DiskMark former = new DiskMark(record.getDisk());
        save(record.toBuilder().setDisk(newDisk()));
        former.retire();
    }

    /** Keeps this disk out of use for good, since the real catalog is another's. Returns the error to stop with. */
    public synchronized TrixelException markForked(Member realLeader) {
        save(record.toBuilder().setForkedFrom(realLeader.name()));
        return forkedError();
    }

    private TrixelException forkedError() {
        return new TrixelException(
                ErrorCode.IO_FAILURE,
                "Node %s was restored from before node %s joined, and has led a catalog of its own since. The federation"
                        + " lacks what was written through it meanwhile, so its data is left as it is. To join again, move"
                        + " its data folder away, with all that is on any 'disks' that it lists, and start it with the"
                        + " current configuration.",
                node,
                record.getForkedFrom());
    }

    private void save(IdentityRecord.Builder next) {
        file.write(next.build());
        record = next.build();
    }

    private String newDisk() {
        String disk = HexFormat.of().toHexDigits(RANDOM.nextLong());
        new DiskMark(disk).create(folder);
        drawnDisk = disk;
        return disk;
    }
}
