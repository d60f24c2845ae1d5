package org.trixel.formats.read.cf;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.cells.LayerValues;

/**
 * Unfolds CF's ragged arrays, in which the observations of all stations, tracks or profiles (the <i>instances</i>) lie
 * along one dimension. Each instance's position and time are repeated for its observations as they are read, and the
 * rest of this package then sees an ordinary track.
 */
final class RaggedArrays {
    private static final String COUNTS = "sample_dimension";
    private static final String INDEXES = "instance_dimension";
    private static final int MAX_INSTANCES = 1 << 22;
    private static final int CHUNK_LENGTH = 1 << 16;
    /** An observation that is not yet written. */
    private static final int NO_INSTANCE = -1;

    /** A repeated coordinate is already decoded. */
    private static final Set<String> APPLIED = Set.of(
            "scale_factor",
            "add_offset",
            "_FillValue",
            "missing_value",
            "valid_min",
            "valid_max",
            "valid_range",
            "_Unsigned");

    private interface Owners {
        /** Fills in the instance of each observation from {@code first} on. */
        void find(int first, int[] instances) throws IOException;
    }

    private record Link(ArrayDimension instances, ArrayDimension observations, Owners owners) {}

    private final ChunkCache cache;
    private final List<FileArray> arrays;

    private RaggedArrays(List<FileArray> arrays, ChunkCache cache) {
        this.arrays = new ArrayList<>(arrays);
        this.cache = cache;
    }

    /** @param wanted the variables to be read, or none for all. Those of the instances themselves need no unfolding. */
    static List<FileArray> unfold(List<FileArray> arrays, List<String> wanted, ChunkCache cache) throws IOException {
        var ragged = new RaggedArrays(arrays, cache);
        Predicate<FileArray> isWanted = array -> wanted.contains(array.name()) || wanted.contains(array.path());
        Set<String> wantedDimensions = arrays.stream()
                .filter(isWanted)
                .flatMap(array -> array.dimensions().stream())
                .map(ArrayDimension::name)
                .collect(Collectors.toSet());
        // Each quantity may have observations of its own. The instances go to the first, and those that are wanted come
        // first.
        var unfolded = new HashMap<List<Object>, ArrayDimension>();
        // Profiles are indexed to their stations, and then counted out to their observations.
        for (FileArray index : Stream.of(INDEXES, COUNTS)
                .flatMap(kind -> arrays.stream()
                        .filter(array -> array.attributes().has(kind)
                                && array.dimensions().size() == 1)
                        .sorted(Comparator.comparing(array ->
                                !wantedDimensions.contains(array.attributes().text(COUNTS))
                                        && !wantedDimensions.contains(
                                                array.dimensions().getFirst().name()))))
                .toList()) {
            boolean isCounts = index.attributes().has(COUNTS);
            String name = index.attributes().text(isCounts ? COUNTS : INDEXES);
            Optional<ArrayDimension> other = arrays.stream()
                    .filter(array -> array.group().equals(index.group()))
                    .flatMap(array -> array.dimensions().stream())
                    .filter(dimension -> dimension.name().equals(name))
                    .findFirst();
            ArrayDimension own = index.dimensions().getFirst();
            ArrayDimension instances = isCounts ? own : other.orElse(own);
            if (other.isPresent()
                    && arrays.stream()
                            .filter(isWanted)
                            .noneMatch(array -> array.dimensions().contains(instances))) {
                ArrayDimension observations = isCounts ? other.get() : own;
                ArrayDimension first = unfolded.putIfAbsent(List.of(index.group(), instances), observations);
                if (first == null) {
                    ragged.unfold(isCounts ? ragged.contiguous(index, observations) : ragged.indexed(index, instances));
                } else if (!first.equals(observations)) {
                    ragged.arrays.replaceAll(array -> array.group().equals(index.group())
                                    && array.dimensions().contains(observations)
                            ? array.refused(
                                    "it has other observations than those along %s. Give it a dataset of its own, with --variables"
                                            .formatted(first.name()))
                            : array);
                }
            }
        }
        return ragged.arrays;
    }

    private Link contiguous(FileArray counts, ArrayDimension observations) throws IOException {
        LayerValues sizes = ofInstances(counts);
        int[] ends = new int[sizes.length()];
        for (int instance = 0, end = 0; instance < ends.length; instance++) {
            double size = Double.isNaN(sizes.value(instance)) ? 0 : sizes.value(instance);
            if (size < 0 || size != Math.rint(size) || size > observations.length() - end) {
                throw UnreadableFile.damaged("%s does not count the %d observations of '%s'"
                        .formatted(counts.path(), observations.length(), observations.name()));
            }
            end += (int) size;
            ends[instance] = end;
        }
        checkUnwritten(counts, observations, ends.length == 0 ? 0 : ends[ends.length - 1]);
        return new Link(counts.dimensions().getFirst(), observations, (first, instances) -> {
            for (int i = 0, instance = 0; i < instances.length; i++) {
                while (instance < ends.length && ends[instance] <= first + i) {
                    instance++;
                }
                instances[i] = instance < ends.length ? instance : NO_INSTANCE;
            }
        });
    }

    /** Picking instances cuts their counts and leaves all observations, so that the counts no longer say whose those are. */
    private void checkUnwritten(FileArray counts, ArrayDimension observations, int counted) throws IOException {
        for (FileArray array : arrays) {
            if (array.group().equals(counts.group())
                    && array.dimensions().equals(List.of(observations))
                    && array.content() instanceof FileArray.Numbers
                    // An unwritten byte is not read as missing.
                    && array.numbers().type().bytes() > 1
                    && (!array.isAxis() || CoordinateRole.TIME.fits(array))
                    && hasValuesFrom(counted, array)) {
                throw new UnreadableFile(
                        "%s counts %d observations, but %s has values beyond those, so it is not known whose they are."
                                + " If stations or profiles were cut out of a larger file, cut their observations too, or take the whole file",
                        counts.path(), counted, array.path());
            }
        }
    }

    private boolean hasValuesFrom(int start, FileArray array) throws IOException {
        for (long first = start; first < array.shape()[0]; first += CHUNK_LENGTH) {
            LayerValues values = new PlaneReader(array, ArrayPlane.oneColumn(array.dimensions()), cache)
                    .read(Map.of(), (int) first, (int) Math.min(CHUNK_LENGTH, array.shape()[0] - first));
            if (IntStream.range(0, values.length()).anyMatch(at -> !Double.isNaN(values.value(at)))) {
                return true;
            }
        }
        return false;
    }

    private Link indexed(FileArray indexes, ArrayDimension owners) {
        var reader = new PlaneReader(indexes, ArrayPlane.oneColumn(indexes.dimensions()), cache);
        return new Link(owners, indexes.dimensions().getFirst(), (first, instances) -> {
            LayerValues values = reader.read(Map.of(), first, instances.length);
            for (int i = 0; i < instances.length; i++) {
                double index = values.value(i);
                if (index < 0 || index >= owners.length() || index % 1 > 0) {
                    throw UnreadableFile.damaged("%s holds %s, but '%s' is numbered from 0 to %d"
                            .formatted(indexes.path(), index, owners.name(), owners.length() - 1));
                }
                instances[i] = Double.isNaN(index) ? NO_INSTANCE : (int) index;
            }
        });
    }

    private void unfold(Link link) throws IOException {
        for (int i = 0; i < arrays.size(); i++) {
            FileArray array = arrays.get(i);
            if (array.dimensions().equals(List.of(link.instances()))
                    && array.content() instanceof FileArray.Numbers
                    && Stream.of(CoordinateRole.values()).anyMatch(role -> role.fits(array))) {
                arrays.set(i, repeated(array, link));
            }
        }
    }

    private FileArray repeated(FileArray coordinate, Link link) throws IOException {
        // The valid range is applied later, so that it can be doubted.
        LayerValues values = ofInstances(ValidRange.without(coordinate));
        int length = link.observations().length();
        int chunkLength = Math.clamp(length, 1, CHUNK_LENGTH);
        ArrayChunks chunks = new ArrayChunks() {
            @Override
            public int[] shape() {
                return new int[] {chunkLength};
            }

            @Override
            public byte[] read(int[] index) throws IOException {
                int first = index[0] * chunkLength;
                int[] instances = new int[Math.min(chunkLength, length - first)];
                link.owners().find(first, instances);
                ByteBuffer bytes = ByteBuffer.allocate(chunkLength * Double.BYTES);
                for (int instance : instances) {
                    bytes.putDouble(instance == NO_INSTANCE ? Double.NaN : values.value(instance));
                }
                return bytes.array();
            }

            @Override
            public byte[] fill() {
                throw new IllegalStateException("Every chunk is computed");
            }
        };
        var attributes = new HashMap<>(coordinate.attributes().values());
        attributes.keySet().removeAll(APPLIED);
        attributes.put("valid_range", ValidRange.ofValues(coordinate, values.packing()));
        return new FileArray(
                coordinate.group(),
                coordinate.name(),
                List.of(link.observations()),
                new ArrayAttributes(attributes),
                new FileArray.Numbers(NumberType.FLOAT64, ByteOrder.BIG_ENDIAN, chunks));
    }

    private LayerValues ofInstances(FileArray array) throws IOException {
        if (array.shape()[0] > MAX_INSTANCES) {
            throw new UnreadableFile(
                    "it has %d stations, tracks or profiles, and may have %d. Split the file",
                    array.shape()[0], MAX_INSTANCES);
        }
        return PlaneReader.readAll(array, ArrayPlane.oneColumn(array.dimensions()), cache);
    }
}
