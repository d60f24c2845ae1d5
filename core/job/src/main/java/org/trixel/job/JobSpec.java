package org.trixel.job;

import java.util.Map;
import java.util.Optional;
import org.trixel.job.region.RegionFile;
import org.trixel.job.text.JobField;
import org.trixel.job.text.JobTextParser;

/**
 * A job as it was written: parsed, but not yet {@link Job#bind bound} to datasets. That takes no catalog, so a client
 * can use it to find the job's regions file. Immutable.
 */
public final class JobSpec {
    private final String text;
    private final JobField root;
    private final boolean isOfFormat6;

    private JobSpec(String text, JobField root) {
        this(text, root, /* isOfFormat6= */ false);
    }

    private JobSpec(String text, JobField root, boolean isOfFormat6) {
        this.isOfFormat6 = isOfFormat6;
        this.text = text;
        this.root = root;
    }

    /** Takes YAML or JSON. Only its syntax and its outermost keys are checked here. */
    public static JobSpec parse(String text) {
        JobField root = JobTextParser.read(text)
                .withKeys(
                        "from",
                        "join",
                        "select",
                        "time",
                        "region",
                        "where",
                        "group",
                        "compute",
                        "halo",
                        "for_each",
                        "reuse");
        root.get("from").required("Name the driving dataset, as in 'from: rain'.");
        root.get("compute").required("Say what to compute, as in 'compute: {total: sum(rain.rate)}'.");
        root.get("group").withKeys("degrees", "trixel", "regions", "label", "time", "grid", "keep", "by", "regrid");
        return new JobSpec(text, root);
    }

    /** The same job as nodes of the catalog's format 6 run it, so that all agree while an upgrade is under way. */
    public JobSpec asInFormat6() {
        return new JobSpec(text, root, /* isOfFormat6= */ true);
    }

    boolean isOfFormat6() {
        return isOfFormat6;
    }

    String text() {
        return text;
    }

    /** The GeoJSON file that it groups by, as written. The client reads that file and sends its content. */
    public Optional<String> regionsFile() {
        return root.get("group")
                .get("regions")
                .optional()
                .map(JobField::text)
                .filter(regions -> !RegionFile.isInline(regions));
    }

    /** A copy of its keys and values, to be changed. */
    Map<String, Object> toMap() {
        return root.toMap();
    }

    JobField get(String key) {
        return root.get(key);
    }
}
