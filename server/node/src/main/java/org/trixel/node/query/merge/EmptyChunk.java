package org.trixel.node.query.merge;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.function.Consumer;
import org.trixel.compute.ChunkMerge;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.v1.JobFrame;

/** Sends a dense chunk that has no tile. All its groups are alike, so one is computed, and packed blocks repeat it. */
final class EmptyChunk {
    private EmptyChunk() {}

    /** For each entry. It charges the current {@link MemoryAccount}. */
    static double[] valuesOfAGroup(Job job, Chunk chunk) {
        Chunk one = new Chunk(
                chunk.grouping(),
                chunk.firstPeriod(),
                chunk.firstPeriod() + 1,
                chunk.firstCategory(),
                chunk.firstCategory() + 1,
                chunk.firstSpace(),
                chunk.firstSpace() + 1);
        ChunkMerge merge = new ChunkMerge(job, one);
        checkState(merge.needsOnePass() || !merge.nextPass(), "A group without cells needs a second pass");
        return Arrays.stream(merge.finish(1).getFirst().get().values())
                .mapToDouble(entry -> entry[0])
                .toArray();
    }

    static void send(Chunk chunk, double[] valuesOfAGroup, Consumer<JobFrame.Builder> out) {
        for (long key = 0; key < chunk.groupCount(); key += chunk.runLength()) {
            ResultWire.encodeRepeated(
                    valuesOfAGroup,
                    chunk.groupOf(key),
                    chunk.runLength(),
                    block -> out.accept(JobFrame.newBuilder().setBlock(block)));
        }
    }
}
