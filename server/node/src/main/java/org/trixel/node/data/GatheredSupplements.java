package org.trixel.node.data;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The halo supplements that a {@link HaloExchange} has fetched for one tile: for each batch, one part from each
 * neighbouring tile that had cells in reach. It also records whether any neighbour could not be read, in which case it
 * refuses to give out the parts. Not thread-safe.
 */
public final class GatheredSupplements {
    /** The heap overhead of a part: its array's header, its place in a list, and its parsed piece header. */
    static final int BYTES_PER_PART = 1024;

    /** What one tile gave. For a job it may be that tile's uncut piece, which {@code HaloSupplements.lazily} reads. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    public record Part(Tile source, byte[] bytes) {}

    private final Dataset dataset;
    private final Tile target;
    private final Halo halo;
    private final Map<BatchId, List<Part>> parts = new HashMap<>();
    private final Predicate<BatchId> isUnlimited;
    private long bytes;
    private long limitedBytes;
    private @Nullable Tile missingSource;

    public GatheredSupplements(Dataset dataset, Tile target, Halo halo) {
        this(dataset, target, halo, _ -> false);
    }

    /** @param isUnlimited whether a batch's supplement is limited by the memory account alone */
    GatheredSupplements(Dataset dataset, Tile target, Halo halo, Predicate<BatchId> isUnlimited) {
        this.isUnlimited = isUnlimited;
        this.dataset = dataset;
        this.target = target;
        this.halo = halo;
    }

    void add(BatchId batch, Tile source, ByteString part, MemoryAccount account) {
        if (part.isEmpty()) {
            return;
        }
        bytes += part.size();
        limitedBytes += isUnlimited.test(batch) ? 0 : part.size();
        if (limitedBytes > HaloExchange.MAX_SUPPLEMENT_BYTES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "Looking %s into '%s' would fetch over %d MiB for a single tile. Reduce the join's reach.",
                    halo,
                    dataset.name(),
                    HaloExchange.MAX_SUPPLEMENT_BYTES >> 20);
        }
        account.add(MemoryUse.HALOS, part.size() + BYTES_PER_PART);
        parts.computeIfAbsent(batch, _ -> new ArrayList<>()).add(new Part(source, part.toByteArray()));
    }

    void noteMissing(Tile source) {
        missingSource = source;
    }

    /** The bytes that were charged to the memory account for the parts. */
    public long heapBytes() {
        return bytes
                + BYTES_PER_PART * parts.values().stream().mapToLong(List::size).sum();
    }

    public boolean isComplete() {
        return missingSource == null;
    }

    /**
     * Returns each batch's halo supplement, in parts. Fails with {@link ErrorCode#DATA_UNAVAILABLE} unless all sources
     * have answered.
     */
    public Map<BatchId, List<Part>> parts() {
        if (missingSource != null) {
            throw new TrixelException(
                    ErrorCode.DATA_UNAVAILABLE, "No node has %s, for the halo of %s.", missingSource, target);
        }
        return parts;
    }
}
