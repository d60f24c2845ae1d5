package org.trixel.job;

import java.util.stream.Stream;
import org.trixel.job.join.Join;
import org.trixel.job.region.RegionFile;
import org.trixel.job.text.JobField;

/** Recognises the parts of the job language that came with the catalog's format 7. Older nodes refuse to bind them. */
final class AnalysisFeatures {
    private AnalysisFeatures() {}

    static boolean areUsedBy(Job job, JobSpec spec) {
        JobField group = spec.get("group");
        return Stream.of(
                                spec.get("with"),
                                group.get("regrid"),
                                spec.get("for_each"),
                                spec.get("reuse"),
                                spec.get("running"),
                                group.get("grid"),
                                group.get("keep"),
                                group.get("by"))
                        .anyMatch(JobField::isPresent)
                || group.get("time")
                        .optional()
                        .filter(time -> time.text().matches("step|season|\\d.*"))
                        .isPresent()
                || group.get("label").isPresent()
                || group.get("regions")
                        .optional()
                        .map(JobField::text)
                        .filter(RegionFile::isInline)
                        .isPresent()
                || job.joins().stream().anyMatch(Join::isIndexToIndex)
                || job.formulas().usesAnalyses();
    }
}
