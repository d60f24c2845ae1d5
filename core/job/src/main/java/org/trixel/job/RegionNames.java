package org.trixel.job;

import static org.trixel.model.result.ResultDimension.REGION;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.trixel.job.text.JobField;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.result.ResultAxis;

/** Follows the dimension {@code region} through a job's stages, so that a result which keeps it has the features' names. */
final class RegionNames {
    /** For each stage, the names of all features of the file that its regions are numbered by; or none. */
    private final Map<String, List<String>> ofStages = new HashMap<>();

    private RegionNames() {}

    static List<ResultAxis> axesOf(Job job) {
        return job.grouping().axes().stream()
                .map(axis -> axis instanceof ResultAxis.Values values
                                && job.formats().isBeforeFormat9()
                        ? new ResultAxis.Values(values.dimension().bare())
                        : axis)
                .map(axis -> axis instanceof ResultAxis.Values values
                                && values.name().equals(REGION)
                        ? new RegionNames().named(values, job)
                        : axis)
                .toList();
    }

    private ResultAxis named(ResultAxis.Values axis, Job job) {
        job.stages().forEach(stage -> ofStages.put(stage.name(), featuresOf(stage.job())));
        List<String> features = featuresOf(job);
        List<String> names = Arrays.stream(axis.labels())
                .mapToObj(i -> i == (int) i && i >= 0 && i < features.size() ? features.get((int) i) : "")
                .toList();
        return features.isEmpty() ? axis : new ResultAxis.Values(axis.dimension(), names);
    }

    private List<String> featuresOf(Job job) {
        if (job.spaceGroups().coordinates().contains(REGION)
                && job.spaceGroups().axes().getFirst() instanceof ResultAxis.Regions own) {
            return own.names();
        }
        JobField by = job.spec().get("group").get("by").get(REGION);
        if (!by.isPresent() || (!by.isSingleValue() && by.get("bins").isPresent())) {
            return List.of();
        }
        String key = by.isSingleValue() ? REGION : by.get("of").text().strip();
        List<List<String>> picked = Stream.concat(
                        pickedBy(key, job, job.driver().name(), job.driver()),
                        job.joins().stream().flatMap(join -> pickedBy(key, job, join.alias(), join.dataset())))
                .filter(names -> !names.isEmpty())
                .distinct()
                .toList();
        return picked.size() == 1 ? picked.getFirst() : List.of();
    }

    private Stream<List<String>> pickedBy(String key, Job job, String alias, Dataset dataset) {
        JobField pick = job.spec().get("select").get(alias).get(REGION);
        return job.stageOf(dataset).stream()
                .filter(_ -> key.equals(pick.isPresent() ? pick.text().strip() : REGION))
                .map(stage -> ofStages.getOrDefault(stage.name(), List.of()));
    }
}
