package org.trixel.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.file.ChecksummedBytes;

/** A node's folder and its listed disks, each of which can fail, hang or fill up. Only a disk that is held is ever seen to hang. */
final class DiskShelf implements DiskSurroundings {
    interface Fault {
        void strike(Path disk, String what) throws IOException;
    }

    private static final Duration TICK = Duration.ofMillis(2);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** Segments have a quarter of this. */
    private static final long RESERVE = 80_000;

    final AtomicInteger losses = new AtomicInteger();
    final AtomicInteger callsHeld = new AtomicInteger();
    volatile Fault fault = (_, _) -> {};

    /** Whether the watchdog looks at a disk while a call to it is held. */
    volatile boolean noticesHangs = true;

    /** If not, a node that is wiped has the bad luck to use its numbers of segments again. */
    boolean drawsNumbers;

    private final Path root;
    private final Set<Path> hung = ConcurrentHashMap.newKeySet();
    private final Set<Path> holding = ConcurrentHashMap.newKeySet();
    private final Map<Path, AtomicLong> free = new ConcurrentHashMap<>();

    DiskShelf(Path root) {
        this.root = root;
    }

    Path home() {
        return root.resolve("node/pieces");
    }

    Path origin() {
        return root.resolve("node/origin");
    }

    Path disk(int number) {
        return root.resolve("disk" + number);
    }

    PieceStore open(int disks) throws IOException {
        return open("a1", IntStream.range(0, disks).mapToObj(this::disk).toList());
    }

    PieceStore open(String node, List<Path> disks) throws IOException {
        FaultyDisk files = new FaultyDisk();
        PieceStore store = DiskPieceStore.open(
                Files.createDirectories(home()),
                files,
                new FreeSpace(() -> Long.MAX_VALUE, RESERVE, 0),
                RESERVE / 4,
                new DiskBay.Settings(new ListedDisks(node, disks, origin()), files, this, 8));
        store.listen(new PieceStore.Listener() {
            @Override
            public void lostDisk() {
                losses.incrementAndGet();
            }
        });
        return store;
    }

    AtomicLong freeBytes(int number) {
        return freeBytesOf(disk(number));
    }

    private AtomicLong freeBytesOf(Path disk) {
        return free.computeIfAbsent(disk, _ -> new AtomicLong(1L << 40));
    }

    /** Holds the calls that a disk gets from now on, until {@link #thaw}. */
    void hang(int number, String kind) {
        hung.add(disk(number));
        fault = (disk, what) -> {
            if (what.equals(kind) && disk.equals(disk(number))) {
                hold(disk);
            }
        };
    }

    /** Holds the calling thread, as a call of that disk. */
    void hangHere(Path disk) {
        hung.add(disk);
        hold(disk);
    }

    private void hold(Path disk) {
        if (hung.contains(disk)) {
            holding.add(disk);
            callsHeld.incrementAndGet();
            while (hung.contains(disk)) {
                Uninterruptibles.sleepUninterruptibly(TICK);
            }
            holding.remove(disk);
            callsHeld.decrementAndGet();
        }
    }

    void thaw() {
        hung.clear();
    }

    /** Leaves an empty mount point. */
    void unmount(int number) throws IOException {
        Files.move(disk(number), away(number));
        Files.createDirectory(disk(number));
    }

    /** Fails if anything was written to the mount point. */
    void mount(int number) throws IOException {
        Files.delete(disk(number));
        Files.move(away(number), disk(number));
    }

    Path away(int number) {
        return root.resolve("away" + number);
    }

    static void delete(Path folder) throws IOException {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    static List<Path> segmentsOn(Path disk) throws IOException {
        try (Stream<Path> files = Files.walk(disk)) {
            return files.filter(file -> file.toString().endsWith(".segment")).toList();
        }
    }

    static void awaitState(PieceStore store, int disk, DiskReport.State state) {
        await(() -> store.disks().get(disk).state() == state);
    }

    static void await(BooleanSupplier condition) {
        for (long began = System.nanoTime(); !condition.getAsBoolean(); ) {
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(PATIENCE);
            Uninterruptibles.sleepUninterruptibly(TICK);
        }
    }

    @Override
    public FreeSpace freeSpaceOf(Path disk) {
        return new FreeSpace(freeBytesOf(disk)::get, RESERVE, 0);
    }

    @Override
    public MountTable mounts() {
        return new MountTable(root.resolve("fstab"), root.resolve("mounts"));
    }

    @Override
    public int firstSegmentNumber() {
        return drawsNumbers ? DiskSurroundings.super.firstSegmentNumber() : 0;
    }

    static byte[] originOf(String federation) {
        return ChecksummedBytes.encode(federation.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void beforeCall(Path disk, String what) throws IOException {
        fault.strike(disk, what);
    }

    @Override
    public void awaitProbe() throws InterruptedException {
        Thread.sleep(TICK.multipliedBy(10));
    }

    @Override
    public void awaitLook(Path disk) throws InterruptedException {
        do {
            Thread.sleep(TICK);
        } while (!noticesHangs || !holding.contains(disk));
    }
}
