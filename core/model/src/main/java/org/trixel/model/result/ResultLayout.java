package org.trixel.model.result;

import java.util.List;
import org.trixel.model.dataset.TimeSampling;

/**
 * The header of a result: its axes and variables, and the job and snapshot that made it. A client receives it before
 * any {@link ResultBlock}.
 *
 * @param axes in the order of the result's dimensions; none if the job does not group
 * @param jobText the job as it was submitted
 * @param snapshotId the snapshot's full name; empty if it is not known
 */
public record ResultLayout(
        List<ResultAxis> axes, List<Entry> entries, String jobText, long snapshot, String snapshotId) {
    public ResultLayout(List<ResultAxis> axes, List<Entry> entries, String jobText, long snapshot) {
        this(axes, entries, jobText, snapshot, "");
    }

    public ResultLayout withSnapshotId(String fullName) {
        return new ResultLayout(axes, entries, jobText, snapshot, fullName);
    }

    public ResultLayout withAxes(List<ResultAxis> others) {
        return new ResultLayout(others, entries, jobText, snapshot, snapshotId);
    }

    /**
     * One line of the job's {@code compute}.
     *
     * @param longName for people: the expression, unless it follows from the dataset's
     * @param units empty unless they follow from the dataset's
     * @param isCount whether it is a bare {@code count}, whose values are whole and never missing
     * @param whenEmpty its value for a group without cells: NaN, unless it is made of counts alone
     * @param sampling what each step stands for, where that passes from the dataset into the result
     */
    public record Entry(
            String name,
            String expression,
            String longName,
            String units,
            boolean isCount,
            double whenEmpty,
            TimeSampling sampling) {
        public Entry(String name, String expression, String units, boolean isCount, double whenEmpty) {
            this(name, expression, expression, units, isCount, whenEmpty, TimeSampling.UNKNOWN);
        }
    }
}
