package org.trixel.job.group;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.mesh.Box;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.tile.Tiling;

/**
 * A job's "group by": its groups are the product of its periods, its categories of value and its groups in space.
 *
 * @param region the box to which the job restricts its driving cells. Under {@code grid} it only holds them all.
 * @param groupsPerChunk the most groups that a {@link Chunk} should hold
 * @param stamps gives the time by which a driving step is grouped
 * @param restarts if the job has running values, the periods through which they pass without a restart
 * @param mayCutSpaceFirst false if a node of an earlier release, whose chunks have either one period or all of space, may run the job
 */
public record Grouping(
        TimeGroups time,
        ValueGroups by,
        SpaceGroups space,
        Box region,
        int groupsPerChunk,
        StampRule stamps,
        Optional<TimeGroups> restarts,
        boolean mayCutSpaceFirst) {
    public Grouping {
        if (space instanceof SwathCells) {
            ResultLimits.checkValuesOfACell(by.count());
        } else if (space instanceof SpaceGroups.Trixels) {
            ResultLimits.checkCategories((long) time.count() * by.count());
        } else {
            ResultLimits.checkGroups(time.count(), LongMath.saturatedMultiply(by.count(), space.count()));
        }
    }

    public Grouping(
            TimeGroups time, ValueGroups by, SpaceGroups space, Box region, int groupsPerChunk, StampRule stamps) {
        this(time, by, space, region, groupsPerChunk, stamps, Optional.empty(), true);
    }

    public boolean isSparse() {
        return space instanceof SpaceGroups.Trixels || space instanceof SwathCells;
    }

    /** Empty groups included. Saturates. */
    public long count() {
        return LongMath.saturatedMultiply((long) time.count() * by.count(), space.count());
    }

    public List<ResultAxis> axes() {
        Stream<ResultAxis> values = by.axes().stream().map(axis -> new ResultAxis.Values(axis.dimension()));
        return Streams.concat(time.axis().stream(), values, space.axes().stream())
                .toList();
    }

    /** How many values its {@link #axes} have between them. */
    public long axisValues() {
        return time.count() + by.axes().stream().mapToLong(ValueAxis::length).sum() + space.axisValues();
    }

    /** Roughly, in the heap. */
    public long bytesHeld() {
        return space.bytesHeld() + (time instanceof StepPeriods ? 3L * Long.BYTES * time.count() : 0);
    }

    public Grouping withTime(TimeGroups periods) {
        return new Grouping(periods, by, space, region, groupsPerChunk, stamps, restarts, mayCutSpaceFirst);
    }

    public Grouping withSpace(SpaceGroups places) {
        return new Grouping(time, by, places, region, groupsPerChunk, stamps, restarts, mayCutSpaceFirst);
    }

    public Grouping withRestarts(TimeGroups periods) {
        return new Grouping(time, by, space, region, groupsPerChunk, stamps, Optional.of(periods), mayCutSpaceFirst);
    }

    Grouping withGroupsPerChunk(int groups) {
        return new Grouping(time, by, space, region, groups, stamps, restarts, mayCutSpaceFirst);
    }

    public Grouping cutInTimeFirst() {
        return new Grouping(time, by, space, region, groupsPerChunk, stamps, restarts, false);
    }

    public ChunkList chunks(Tiling tiling) {
        return new ChunkList(this, tiling);
    }
}
