package org.trixel.catalog.raft;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.DiskMarkRecord;

/**
 * The <i>mark</i> of a disk incarnation: the last that it promised as a voter, kept in the machine's shared memory. It
 * outlives the node's process, but no backup or snapshot of a volume has it, not even one of the whole machine. So a
 * disk that has all that its mark says is current, and one that has less was rolled back. A reboot loses the mark, and
 * the disk is then unproven. To lose a mark is always safe; to keep a stale one never is.
 */
public record DiskMark(String disk) {
    /** No disk reaches it. */
    static final long RETIRED_TERM = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(DiskMark.class);
    private static final Path FOLDER = Path.of("/dev/shm", "trixel-" + System.getProperty("user.name"));
    private static final boolean IS_USABLE = prepareFolder();

    /** Longer than a data folder is away while it is restored. */
    private static final Duration KEPT_WITHOUT_FOLDER = Duration.ofHours(1);

    private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

    /** This user's folder in the machine's shared memory, if there is one. */
    public static Optional<Path> folder() {
        return Optional.of(FOLDER).filter(_ -> IS_USABLE);
    }

    public Path file() {
        return FOLDER.resolve(disk);
    }

    public Optional<DiskMarkRecord> read() {
        if (!IS_USABLE) {
            return Optional.empty();
        }
        try (InputStream bytes = new FileInputStream(file().toFile())) {
            return Optional.ofNullable(DiskMarkRecord.parseDelimitedFrom(bytes));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** For a disk that has just been drawn, and so has promised nothing. */
    public void create(Path catalogFolder) {
        removeOrphans();
        write(DiskMarkRecord.newBuilder()
                .setFolder(catalogFolder.toAbsolutePath().toString())
                .setState(VoterStates.EMPTY)
                .build());
    }

    /** For a disk that has given up its seat. That is a promise too, which no copy of it has. */
    public void retire() {
        read().ifPresent(mark -> write(mark.toBuilder()
                .setState(mark.getState().toBuilder().setTerm(RETIRED_TERM))
                .build()));
    }

    /** In one call to the system, which neither a kill nor an interrupt can tear. If that fails, the mark is removed. */
    void write(DiskMarkRecord mark) {
        if (!IS_USABLE) {
            return;
        }
        try (RandomAccessFile file = new RandomAccessFile(file().toFile(), "rw")) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            mark.writeDelimitedTo(bytes);
            file.write(bytes.toByteArray());
        } catch (IOException e) {
            warn(e);
            if (!file().toFile().delete() && Files.exists(file())) {
                throw new StoreFailure(e);
            }
        }
    }

    /** Local clusters come and go, and their marks would stay until the next reboot. */
    private static void removeOrphans() {
        Instant limit = Instant.now().minus(KEPT_WITHOUT_FOLDER);
        try {
            for (Path file : MoreFiles.listFiles(FOLDER)) {
                if (Files.getLastModifiedTime(file).toInstant().isBefore(limit)
                        && new DiskMark(file.getFileName().toString())
                                .read()
                                .filter(mark -> Files.notExists(Path.of(mark.getFolder())))
                                .isPresent()) {
                    Files.deleteIfExists(file);
                }
            }
        } catch (IOException _) {
            // Another node is at it too.
        }
    }

    /** Every user may make folders there, so this one counts only if nobody else can write to it. */
    private static boolean prepareFolder() {
        try {
            var ownerOnly = PosixFilePermissions.fromString("rwx------");
            Files.createDirectories(FOLDER, PosixFilePermissions.asFileAttribute(ownerOnly));
            if (Files.getOwner(FOLDER, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))
                    && Files.getPosixFilePermissions(FOLDER, LinkOption.NOFOLLOW_LINKS)
                            .equals(ownerOnly)) {
                return true;
            }
            throw new IOException("it is not this user's alone");
        } catch (IOException | UnsupportedOperationException e) {
            logFailure(e);
            return false;
        }
    }

    private static void warn(IOException failure) {
        if (!HAS_WARNED.getAndSet(true)) {
            logFailure(failure);
        }
    }

    private static void logFailure(Exception failure) {
        LOG.warn(
                "Cannot keep the disk's mark in {}, so every start will wait for other voters, as after a reboot: {}",
                FOLDER,
                failure.toString());
    }
}
