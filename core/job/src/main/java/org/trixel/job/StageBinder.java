package org.trixel.job;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.trixel.model.dataset.Dataset;

/** Binds a job with its stages. A stage is bound when it is first named, so they may be written in any order. */
final class StageBinder {
    private final JobSpec outer;
    private final String regionsGeoJson;
    private final Function<String, Optional<Dataset>> datasets;
    private final Map<String, Stage> bound = new HashMap<>();
    private final SequencedSet<String> beingBound = new LinkedHashSet<>();

    StageBinder(JobSpec outer, String regionsGeoJson, Function<String, Optional<Dataset>> datasets) {
        this.outer = outer;
        this.regionsGeoJson = regionsGeoJson;
        this.datasets = datasets;
    }

    Job bind() {
        Job job = bind(outer);
        for (String name : outer.stages().keySet()) {
            if (!bound.containsKey(name)) {
                throw outer.get("with")
                        .get(name)
                        .refusal("the job does not use this stage. Name it in 'from', 'join' or 'grid', or remove it.");
            }
        }
        return job;
    }

    private Job bind(JobSpec spec) {
        return new JobBinder(spec, this::stage, datasets).bind(regionsGeoJson);
    }

    private Optional<Stage> stage(String name) {
        JobSpec spec = outer.stages().get(name);
        if (spec != null && !bound.containsKey(name)) {
            if (!beingBound.add(name)) {
                throw outer.get("with")
                        .get(name)
                        .refusal(
                                "the stages read each other in a circle: %s, %s. A stage hides the dataset of its name, so rename it if you mean that.",
                                beingBound.stream()
                                        .dropWhile(other -> !other.equals(name))
                                        .collect(Collectors.joining(", ")),
                                name);
            }
            bound.put(name, Stage.of(name, bind(spec)));
            beingBound.removeLast();
        }
        return Optional.ofNullable(bound.get(name));
    }
}
