package org.trixel.node.query.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.job.group.Chunk;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.YieldPoint;
import org.trixel.protocol.v1.Chunking;
import org.trixel.protocol.v1.FetchRequest;

/** The chunks that one {@code Fetch} call is for: those that it names, or else all, less those that are done. */
final class ChunkSelection {
    private final int chunkCount;

    /** In ascending order. */
    private final Optional<int[]> named;

    private final Set<Integer> done;

    /** Refuses a request that names a chunk which the job does not have. */
    ChunkSelection(FetchRequest request, int chunkCount) {
        this.chunkCount = chunkCount;
        int[] indices = request.getOnly().getIndicesList().stream()
                .mapToInt(this::check)
                .sorted()
                .distinct()
                .toArray();
        named = request.hasOnly() ? Optional.of(indices) : Optional.empty();
        done = request.getDoneChunksList().stream()
                .filter(chunk -> request.hasOnly() ? Arrays.binarySearch(indices, chunk) >= 0 : chunk < chunkCount)
                .collect(Collectors.toSet());
    }

    private int check(int chunk) {
        if (chunk < 0 || chunk >= chunkCount) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The job has no chunk %d. It has %d, which are numbered from 0.",
                    chunk,
                    chunkCount);
        }
        return chunk;
    }

    /** Those that are to be sent, in the result's order. */
    IntStream missing() {
        return named.map(Arrays::stream)
                .orElseGet(() -> IntStream.range(0, chunkCount))
                .filter(chunk -> !done.contains(chunk));
    }

    /** With those that are done. */
    int count() {
        return named.map(indices -> indices.length).orElse(chunkCount);
    }

    int missingCount() {
        return count() - doneCount();
    }

    int doneCount() {
        return done.size();
    }

    /** Tells a client which groups each chunk holds. */
    static Chunking describe(List<Chunk> chunks) {
        return Chunking.newBuilder()
                .setCount(chunks.size())
                .addAllPeriodStarts(starts(chunks, Chunk::firstPeriod))
                .addAllCategoryStarts(starts(chunks, Chunk::firstCategory))
                .addAllSpaceStarts(starts(chunks, Chunk::firstSpace))
                .build();
    }

    /** The chunks are in row-major order, so each start first appears after all lower ones. */
    private static List<Long> starts(List<Chunk> chunks, ToLongFunction<Chunk> startOf) {
        List<Long> starts = new ArrayList<>();
        for (Chunk chunk : chunks) {
            YieldPoint.offer();
            if (starts.isEmpty() || startOf.applyAsLong(chunk) > starts.getLast()) {
                starts.add(startOf.applyAsLong(chunk));
            }
        }
        return starts;
    }
}
