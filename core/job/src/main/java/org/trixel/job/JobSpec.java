package org.trixel.job;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.job.region.RegionFile;
import org.trixel.job.text.JobField;
import org.trixel.job.text.JobFormats;
import org.trixel.job.text.JobTextParser;
import org.trixel.model.dataset.DatasetId;

/**
 * A job as it was written: parsed, but not yet {@link Job#bind bound} to datasets. That takes no catalog, so a client
 * can use it to find the job's regions file. Immutable.
 */
public final class JobSpec {
    private static final int MAX_STAGES = 64;

    private final String text;
    private final JobField root;
    private final JobFormats formats;
    private final boolean mayReuse;
    private final Map<String, JobSpec> stages = new LinkedHashMap<>();

    private JobSpec(String text, JobField root, JobFormats formats, boolean mayReuse) {
        this.mayReuse = mayReuse;
        this.formats = formats;
        this.text = text;
        this.root = root;
    }

    /** Takes YAML or JSON. Only its syntax and its outermost keys are checked here. */
    public static JobSpec parse(String text) {
        JobSpec outer = of(text, JobTextParser.read(text), true);
        JobField with = outer.get("with");
        if (with.members().size() > MAX_STAGES) {
            throw with.refusal(
                    "there are %d stages, and the limit is %d. Split the job.",
                    with.members().size(), MAX_STAGES);
        }
        with.members().forEach((name, stage) -> {
            if (!DatasetId.isName(name)) {
                throw stage.refusal(
                        "this cannot name a stage. Use up to 128 letters, digits and _, and do not start with a digit.");
            }
            if (stage.get("with").isPresent()) {
                throw stage.get("with").refusal("a stage has no stages of its own. Move them to the job's 'with'.");
            }
            outer.stages.put(name, of("", stage, outer.mayReuse));
        });
        if (outer.regionsFiles().count() > 1) {
            throw with.refusal(
                    "a job and its stages can name only one regions file. Put the GeoJSON of the others in the job itself.");
        }
        return outer;
    }

    private static JobSpec of(String text, JobField root, boolean outerMayReuse) {
        root.withKeys(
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
                "reuse",
                "with",
                "running",
                "restart");
        root.get("from").required("Name the driving dataset, as in 'from: rain'.");
        root.get("compute").required("Say what to compute, as in 'compute: {total: sum(rain.rate)}'.");
        root.get("group")
                .withKeys("degrees", "trixel", "cells", "regions", "label", "time", "grid", "keep", "by", "regrid");
        JobField reuse = root.get("reuse");
        boolean forbidsReuse = reuse.isSingleValue() && reuse.text().equalsIgnoreCase("false");
        return new JobSpec(text, root, JobFormats.NEWEST, outerMayReuse && !forbidsReuse);
    }

    /** The same job and stages, in other formats than the newest. */
    public JobSpec in(JobFormats others) {
        JobSpec spec = new JobSpec(text, root, others, mayReuse);
        stages.forEach((name, stage) -> spec.stages.put(name, stage.in(others)));
        return spec;
    }

    JobFormats formats() {
        return formats;
    }

    boolean mayReuse() {
        return mayReuse;
    }

    String text() {
        return text;
    }

    /** The GeoJSON file that it groups by, as written. The client reads that file and sends its content. */
    public Optional<String> regionsFile() {
        return regionsFiles().findFirst();
    }

    private Stream<String> regionsFiles() {
        return Stream.concat(Stream.of(this), stages.values().stream())
                .flatMap(spec -> spec.get("group").get("regions").optional().stream())
                .map(JobField::text)
                .filter(regions -> !RegionFile.isInline(regions))
                .distinct();
    }

    /** By name. */
    Map<String, JobSpec> stages() {
        return stages;
    }

    /** A copy of its keys and values, to be changed. */
    Map<String, Object> toMap() {
        return root.toMap();
    }

    JobField get(String key) {
        return root.get(key);
    }
}
