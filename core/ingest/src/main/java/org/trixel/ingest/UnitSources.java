package org.trixel.ingest;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.Geometry;
import org.trixel.protocol.DescriptionWire;
import org.trixel.protocol.v1.DescriptionProto;
import org.trixel.protocol.v1.IngestManifest;

/**
 * What the source of each of an ingest's units said of itself. The files of a series say nearly the same, so only the
 * first description is kept whole, and the others by how they differ from it.
 */
final class UnitSources {
    /** @param description its key; 0 if it has none */
    private record Source(Experiment experiment, long description) {}

    private final List<Source> byUnit = new ArrayList<>();
    private final Map<Long, DescriptionProto> descriptions = new HashMap<>();
    private @Nullable FileDescription first;
    private long firstKey;
    private OptionalInt firstLongitude = OptionalInt.empty();

    /** Returns the bytes that its description adds to the manifest. */
    int add(CellSource cells) {
        if (firstLongitude.isEmpty() && cells.schema().geometry() instanceof Geometry.Swath) {
            firstLongitude = cells.firstLongitude();
        }
        int known = descriptions.size();
        var source = new Source(
                cells.experiment(), cells.description().map(this::keep).orElse(0L));
        cells.units().forEach(_ -> byUnit.add(source));
        return descriptions.size() > known ? described(source.description()).getSerializedSize() : 0;
    }

    int unitCount() {
        return byUnit.size();
    }

    /** A manifest of nothing but the units from one index of {@code all} up to another. */
    IngestManifest.Builder list(List<IngestUnit> all, int from, int to) {
        IngestManifest.Builder manifest = IngestManifest.newBuilder().setFirstUnit(from);
        firstLongitude.ifPresent(manifest::setFirstLongitude);
        for (IngestUnit unit : all.subList(from, to)) {
            switch (unit) {
                case IngestUnit.Step step -> manifest.addSteps(step.time());
                case IngestUnit.Granule granule -> manifest.addGranules(granule.name());
            }
        }
        List<Source> sources = byUnit.subList(from, to);
        if (sources.stream().anyMatch(source -> source.experiment().isKnown())) {
            sources.forEach(
                    source -> manifest.addExperiments(source.experiment().name()));
        }
        if (first != null) {
            Map<Long, Integer> numbers = new HashMap<>(Map.of(0L, 0, firstKey, 1));
            manifest.addDescriptions(described(firstKey));
            for (Source source : sources) {
                manifest.addUnitDescriptions(numbers.computeIfAbsent(
                        source.description(),
                        key -> manifest.addDescriptions(described(key)).getDescriptionsCount()));
            }
        }
        return manifest;
    }

    private long keep(FileDescription description) {
        if (description.equals(first)) {
            return firstKey;
        }
        DescriptionProto proto = first == null
                ? DescriptionWire.encode(description)
                : DescriptionWire.encode(description, description.differencesFrom(first), firstKey);
        if (first == null) {
            first = description;
            firstKey = proto.getKey();
        }
        descriptions.putIfAbsent(proto.getKey(), proto);
        return proto.getKey();
    }

    private DescriptionProto described(long key) {
        return requireNonNull(descriptions.get(key));
    }
}
