package org.trixel.simulation.machine;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.disk.PieceStore;
import org.trixel.disk.TileSizes;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.PieceBytes;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * An in-memory {@link PieceStore} for one machine, which can fill up, hang, give errors, corrupt pieces, and lose unsynced changes. It
 * records which pieces the injected faults have taken, so that a check can tell those from pieces that the code under
 * test lost.
 */
public final class Disk {
    private final World world;
    private final Map<PieceKey, byte[]> pieces = new LinkedHashMap<>();
    private final Set<byte[]> rotten = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<PieceKey> inDoubt = new HashSet<>();
    private final Map<PieceKey, Long> lastBootBeforeLoss = new HashMap<>();
    private final Consumer<PieceKey> onDrop;
    private Optional<Opened> lastOpened = Optional.empty();
    private Runnable afterNextPut = () -> {};
    private int fillers;
    private int hangs;
    private int failures;
    private Duration slowness = Duration.ZERO;

    /** @param onDrop is called after the node has given up a sound piece */
    Disk(World world, Consumer<PieceKey> onDrop) {
        this.world = world;
        this.onDrop = onDrop;
    }

    public List<PieceKey> keys() {
        return List.copyOf(pieces.keySet());
    }

    public boolean isIntact(PieceKey key) {
        return pieces.containsKey(key) && !rotten.contains(pieces.get(key));
    }

    public Optional<byte[]> readIntact(PieceKey key) {
        return isIntact(key) ? Optional.ofNullable(pieces.get(key)) : Optional.empty();
    }

    /** Whether a fault has taken the piece, and a node's start that is known as its latest gives no hint of that. */
    public boolean isLostUnnoticed(PieceKey key, long knownBoot) {
        return rotten.contains(pieces.get(key)) || lastBootBeforeLoss.getOrDefault(key, -1L) >= knownBoot;
    }

    /** Whether a fault has taken the piece, and it has not come back. */
    public boolean isLost(PieceKey key) {
        return isLostUnnoticed(key, 0);
    }

    /** Returns what undoes it. */
    public Runnable fill() {
        fillers++;
        return () -> fillers--;
    }

    /** Reads and writes of pieces wait. No watchdog is simulated, so the node goes on answering pings. Returns what undoes it. */
    public Runnable hang() {
        hangs++;
        return () -> hangs--;
    }

    /** Reads and writes of pieces give errors. Returns what undoes it. */
    public Runnable fail() {
        failures++;
        return () -> failures--;
    }

    /** Each put takes so much longer. Returns what undoes it. */
    public Runnable slowDown(Duration time) {
        slowness = time;
        return () -> slowness = Duration.ZERO;
    }

    /** Runs once, on the thread of a put that has succeeded, before that returns. */
    public void afterNextPut(Runnable action) {
        afterNextPut = action;
    }

    public void rot(PieceKey key) {
        if (isIntact(key)) {
            byte[] bytes = requireNonNull(pieces.get(key)).clone();
            bytes[world.dice().between(0, bytes.length - 1)] ^=
                    (byte) (1 << world.dice().between(0, 7));
            pieces.put(key, bytes);
            rotten.add(bytes);
            lastBootBeforeLoss.put(key, Long.MAX_VALUE);
        }
    }

    /** As when one of several disks fails, and the store notices at once. Returns what brings its pieces back. */
    Runnable loseShare(int share, int shares, long boot) {
        Map<PieceKey, byte[]> lost = new LinkedHashMap<>();
        List<PieceKey> all = keys();
        for (int place = share; place < all.size(); place += shares) {
            PieceKey key = all.get(place);
            if (isIntact(key)) {
                lost.put(key, requireNonNull(pieces.remove(key)));
                inDoubt.remove(key);
                lastBootBeforeLoss.put(key, boot);
            }
        }
        tell(PieceStore.Listener::rebuilt);
        tell(PieceStore.Listener::lostDisk);
        return () -> {
            lost.keySet().removeIf(pieces::containsKey);
            lost.forEach(this::write);
            tell(PieceStore.Listener::rebuilt);
        };
    }

    private void tell(Consumer<PieceStore.Listener> news) {
        lastOpened.ifPresent(opened -> opened.listeners.forEach(news));
    }

    Map<PieceKey, byte[]> image() {
        return new LinkedHashMap<>(pieces);
    }

    void restore(Map<PieceKey, byte[]> image, long lastBoot) {
        keys().stream().filter(this::isIntact).forEach(key -> lastBootBeforeLoss.put(key, lastBoot));
        // Rot goes unnoticed for good, but not once the rotten piece has gone with its disk.
        lastBootBeforeLoss.replaceAll((key, boot) -> image.containsKey(key) ? boot : Math.min(boot, lastBoot));
        pieces.clear();
        pieces.putAll(image);
        inDoubt.clear();
        lastBootBeforeLoss.keySet().removeIf(this::isIntact);
    }

    void losePower() {
        inDoubt.clear();
    }

    PieceStore openedBy(Host host) {
        lastOpened = Optional.of(new Opened(host));
        return lastOpened.get();
    }

    private void awaitAnswer(ErrorCode onFailure) {
        while (hangs > 0) {
            InterruptibleWaits.sleep(Duration.ofMillis(500));
        }
        if (failures > 0) {
            throw new TrixelException(onFailure, "Input/output error");
        }
    }

    private void write(PieceKey key, byte[] bytes) {
        pieces.put(key, bytes);
        inDoubt.remove(key);
        lastBootBeforeLoss.remove(key);
    }

    private void drop(PieceKey key) {
        boolean sound = isIntact(key);
        pieces.remove(key);
        inDoubt.remove(key);
        if (sound) {
            onDrop.accept(key);
        }
    }

    private final class Opened implements PieceStore {
        private final Host host;
        private final List<Listener> listeners = new ArrayList<>();

        Opened(Host host) {
            this.host = host;
        }

        /** Some pieces reach the disk before the others. The writing goes on if the caller is interrupted. */
        @Override
        public void put(Map<PieceKey, byte[]> given) {
            awaitAnswer(ErrorCode.IO_FAILURE);
            Map<PieceKey, byte[]> all = new LinkedHashMap<>(given);
            Duration time = world.dice().millis(1, 200).plus(slowness);
            CompletableFuture<Boolean> synced = new CompletableFuture<>();
            host.after(
                    time.dividedBy(2),
                    () -> all.keySet().stream()
                            .filter(_ -> world.dice().chance(0.5))
                            .forEach(key -> write(key, requireNonNull(all.get(key)))));
            host.after(time, () -> {
                if (fillers > 0) {
                    synced.completeExceptionally(new TrixelException(ErrorCode.DISK_FULL, "The disk is full."));
                } else {
                    all.forEach(Disk.this::write);
                    synced.complete(true);
                }
                all.keySet()
                        .forEach(key -> listeners.forEach(
                                listener -> listener.added(key.batch().ingest())));
            });
            InterruptibleWaits.join(synced);
            Runnable after = afterNextPut;
            afterNextPut = () -> {};
            after.run();
        }

        @Override
        public boolean has(PieceKey key) {
            return pieces.containsKey(key) && !inDoubt.contains(key);
        }

        @Override
        public Optional<PieceBytes> open(PieceKey key) {
            if (pieces.containsKey(key)) {
                awaitAnswer(ErrorCode.CORRUPT_DATA);
            }
            return Optional.ofNullable(pieces.get(key)).map(PieceBytes::of);
        }

        @Override
        public void doubt(PieceKey key) {
            if (pieces.containsKey(key) && inDoubt.add(key) && !isIntact(key)) {
                world.count("rotten piece doubted");
            }
        }

        @Override
        public void trust(PieceKey key) {
            inDoubt.remove(key);
        }

        @Override
        public void remove(Collection<PieceKey> keys) {
            InterruptibleWaits.sleep(
                    world.dice().millis(1, 200).plus(world.knobs().removalDelay()));
            keys.forEach(Disk.this::drop);
        }

        @Override
        public boolean hasRoom() {
            return fillers == 0;
        }

        @Override
        public Stream<UUID> ingests() {
            return keys().stream().map(key -> key.batch().ingest()).distinct();
        }

        @Override
        public Stream<PieceKey> keysOf(UUID ingest) {
            return keys().stream().filter(key -> key.batch().ingest().equals(ingest));
        }

        @Override
        public void listen(Listener listener) {
            listeners.add(listener);
        }

        @Override
        public void reclaimSpace() {}

        @Override
        public TileSizes sizes() {
            TileSizes sizes = new TileSizes();
            pieces.forEach((key, bytes) -> sizes.add(key.tile(), bytes.length));
            return sizes;
        }

        @Override
        public long bytesStored() {
            return pieces.values().stream().mapToLong(bytes -> bytes.length).sum();
        }

        @Override
        public void close() {}
    }
}
