package org.trixel.node.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.catalog.state.BulkIngestRegistry;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.TimeRangeProto;

/**
 * The parts with which a client asks to commit a bulk ingest, as this node's replica has them. The client can only
 * choose among whole parts that nodes have cut. Pages are read from the catalog as they are needed, so that this takes
 * little heap however large the ingest is.
 */
final class ChosenParts {
    private final BulkIngestRegistry registry;
    private final UUID ingest;

    /** For each part, the numbers of its pages in order. */
    private final Map<String, List<Integer>> pagesByPart = new LinkedHashMap<>();

    private final Set<String> whole = new HashSet<>();

    ChosenParts(BulkIngestRegistry registry, UUID ingest, List<String> parts) {
        this.registry = registry;
        this.ingest = ingest;
        parts.forEach(part -> pagesByPart.put(part, new ArrayList<>()));
        registry.pages(ingest).forEach(page -> {
            List<Integer> numbers = pagesByPart.get(page.part());
            if (numbers != null) {
                numbers.add(page.number());
                if (numbers.size() == page.pagesOfPart()) {
                    whole.add(page.part());
                }
            }
        });
    }

    /** The parts of which some page is not staged. */
    List<String> missing() {
        return pagesByPart.keySet().stream()
                .filter(part -> !whole.contains(part))
                .toList();
    }

    BitSet pageNumbers() {
        BitSet numbers = new BitSet();
        pagesByPart.values().forEach(ofPart -> ofPart.forEach(numbers::set));
        return numbers;
    }

    Set<String> parts() {
        return pagesByPart.keySet();
    }

    /** Leaves out those that have been installed or discarded meanwhile. */
    Stream<BulkIngestRegistry.Page> pagesOf(String part) {
        return requireNonNull(pagesByPart.get(part)).stream().flatMap(number -> registry.page(ingest, number).stream());
    }

    Stream<IngestManifest> manifests() {
        return parts().stream().flatMap(this::pagesOf).map(BulkIngestRegistry.Page::manifest);
    }

    /** Refuses parts of another dataset, and two that have the same unit. A granule's name counts by a hash. */
    void check(Dataset dataset) {
        LongStream.Builder units = LongStream.builder();
        for (String part : parts()) {
            Set<Long> ofPart = new HashSet<>();
            pagesOf(part).map(BulkIngestRegistry.Page::manifest).forEach(page -> {
                if (!page.getDataset().equals(dataset.id().toString())) {
                    throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "'bulk_ingest' is not an ingest into dataset '%s'.",
                            dataset.name());
                }
                ofPart.addAll(page.getStepsList());
                page.getGranulesList()
                        .forEach(name -> ofPart.add(
                                Hashing.sipHash24().hashUnencodedChars(name).asLong()));
            });
            ofPart.forEach(units::add);
        }
        long[] sorted = units.build().sorted().toArray();
        if (IntStream.range(1, sorted.length).anyMatch(place -> sorted[place] == sorted[place - 1])) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Two parts of the ingest have the same step or granule. Nothing was ingested. Leave one out.");
        }
    }

    /** Those of each part in turn. */
    Stream<List<IngestUnit.Step>> boundedSteps(Dataset dataset) {
        return parts().stream()
                .filter(_ -> dataset.schema().timing() == Schema.Timing.BOUNDED)
                .map(part -> pagesOf(part)
                        .flatMap(page -> registry.batchesOf(page).stream())
                        .flatMap(batch -> IntStream.range(0, batch.getStepsCount())
                                .mapToObj(place -> new IngestUnit.Step(
                                        batch.getSteps(place),
                                        BatchTable.extentOf(batch, place).boundsOf(batch.getSteps(place)))))
                        .distinct()
                        .toList());
    }

    /** Gives each granule's name, and the span of its cells' times if it has any. */
    void forEachGranule(BiConsumer<String, Optional<TimeRange>> action) {
        for (String part : parts()) {
            Set<String> names = new LinkedHashSet<>();
            Map<String, TimeRange> times = new HashMap<>();
            pagesOf(part).forEach(page -> {
                names.addAll(page.manifest().getGranulesList());
                for (BatchRecord batch : registry.batchesOf(page)) {
                    for (int place = 0; place < batch.getGranulesCount(); place++) {
                        TimeRangeProto span = batch.getUnitExtentsCount() == 0
                                ? batch.getTimes()
                                : batch.getUnitExtents(place).getTimes();
                        times.merge(batch.getGranules(place), ModelWire.decode(span), TimeRange::span);
                    }
                }
            });
            names.forEach(name -> action.accept(name, Optional.ofNullable(times.get(name))));
        }
    }
}
