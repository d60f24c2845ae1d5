package org.trixel.job.group;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.mesh.Box;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.tile.Tiling;

/**
 * A job's "group by": its groups are the product of its periods and its groups in space.
 *
 * @param region the box to which the job restricts its driving cells
 * @param groupsPerChunk the most groups that a {@link Chunk} should hold
 * @param stamps gives the time by which a driving step is grouped
 */
public record Grouping(TimeGroups time, SpaceGroups space, Box region, int groupsPerChunk, StampRule stamps) {
    public Grouping {
        if (!(space instanceof SpaceGroups.Trixels)) {
            ResultLimits.checkGroups(time.count(), space.count());
        }
    }

    public boolean isSparse() {
        return space instanceof SpaceGroups.Trixels;
    }

    /** Empty groups included. Saturates. */
    public long count() {
        return LongMath.saturatedMultiply(time.count(), space.count());
    }

    public List<ResultAxis> axes() {
        return Stream.concat(time.axis().stream(), space.axes().stream()).toList();
    }

    public List<Chunk> chunks(Tiling tiling) {
        return new ChunkList(this, tiling);
    }
}
