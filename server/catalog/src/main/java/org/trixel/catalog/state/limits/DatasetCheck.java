package org.trixel.catalog.state.limits;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.FormatMethod;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.trixel.catalog.v1.Command;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.DatasetProto;

/**
 * Validates a dataset's definition as it is created, since ingests and scans rely on it without checking again. It also
 * bounds the size of the definitions, one by one and together, because every node keeps them all on its heap.
 */
public final class DatasetCheck {
    /** Rows and columns together. A global grid of one arc second has 1.94 million. */
    static final int MAX_AXIS_VALUES = 1 << 21;

    static final int MAX_DATASETS = 10_000;
    static final long MAX_HEAP_BYTES_OF_ALL = 128 << 20;
    private static final int HELD_FOR_EACH_LEFT = 3;

    /** The size of the definition as a message, without its axes. */
    private static final int MAX_DESCRIPTION_BYTES = 1 << 20;

    /** Of a name or units, which results and messages repeat. NetCDF allows a name 256 bytes. */
    private static final int MAX_LABEL_CHARACTERS = 1024;

    private static final int MAX_LAYERS = 1 << 16;
    private static final int MAX_READER_OPTIONS = 64;

    /** Its centre, and once a job has needed them, its edges. */
    private static final int HEAP_BYTES_AN_AXIS_VALUE = 12;

    private static final int HEAP_BYTES_A_DIMENSION_VALUE = 32;
    /** A string without its characters, and its share of the objects around it. */
    private static final int HEAP_BYTES_A_TEXT = 96;

    private static final int HEAP_BYTES_A_DATASET = 1024;

    private DatasetCheck() {}

    /** Refuses a dataset that is too large before it decodes it, and then one that makes no sense. */
    public static Dataset decode(DatasetProto message) {
        return decode(message, /* isSaved= */ false);
    }

    /** Likewise, but a job's saved result has its groups' extents, and may have a single row or column. */
    public static Dataset decode(Command.Create create) {
        create.getSaved().getInputsList().forEach(DatasetId::parse);
        return decode(create.getDataset(), create.hasSaved());
    }

    private static Dataset decode(DatasetProto message, boolean isSaved) {
        checkSize(message);
        Dataset dataset;
        try {
            dataset = DatasetWire.decode(message);
        } catch (IllegalArgumentException e) {
            throw malformed("%s", Ascii.truncate(String.valueOf(e.getMessage()), 200, "..."));
        }
        checkGeometry(dataset.schema(), isSaved);
        checkVariables(dataset.schema());
        dataset.metadata()
                .variables()
                .keySet()
                .forEach(name -> checkLabel("long name", dataset.metadata().longName(name)));
        if (dataset.ingestHalo().millis() > TimeRange.ALWAYS.end()) {
            throw malformed("its halo is longer than all of time");
        }
        return dataset;
    }

    /**
     * Refuses a new dataset that would take the federation past its limits on all datasets together.
     *
     * @param kept all that are on the heap, the dropped ones that jobs may still read too
     */
    public static void checkRoomFor(Dataset dataset, Collection<Dataset> kept) {
        long bytes = heapBytes(dataset) + heapBytes(kept);
        if (kept.size() >= MAX_DATASETS || bytes > MAX_HEAP_BYTES_OF_ALL) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The federation would have %,d datasets whose grids and variables take %d MiB on every node; the limits"
                            + " are %,d and %d MiB. Drop some with --purge, which makes room once their jobs have expired.",
                    kept.size() + 1,
                    Math.ceilDiv(bytes, 1 << 20),
                    MAX_DATASETS,
                    MAX_HEAP_BYTES_OF_ALL >> 20);
        }
    }

    /**
     * Refuses a new dataset after which its owner would hold over three times what is left. So no user, and no few of them,
     * can take all the room.
     *
     * @param kept as for {@link #checkRoomFor}
     */
    public static void checkShare(
            Dataset dataset, Collection<Dataset> kept, String owner, Predicate<Dataset> isOwners) {
        long bytes = heapBytes(dataset) + heapBytes(kept);
        long maxBytes = HELD_FOR_EACH_LEFT * (MAX_HEAP_BYTES_OF_ALL - bytes);
        int maxCount = HELD_FOR_EACH_LEFT * (MAX_DATASETS - kept.size() - 1);
        if (bytes <= maxBytes && kept.size() < maxCount) {
            return;
        }
        List<Dataset> owned = kept.stream().filter(isOwners).toList();
        long ownedBytes = heapBytes(dataset) + heapBytes(owned);
        if (ownedBytes > maxBytes || owned.size() >= maxCount) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "User '%s' would have %,d datasets whose grids and variables take %d MiB on every node, which leaves"
                            + " too little room for others. Drop some with --purge, which makes room once their jobs have expired.",
                    owner,
                    owned.size() + 1,
                    Math.ceilDiv(ownedBytes, 1 << 20));
        }
    }

    private static long heapBytes(Collection<Dataset> datasets) {
        return datasets.stream().mapToLong(DatasetCheck::heapBytes).sum();
    }

    /** An estimate that is the same on every node. */
    public static long heapBytes(Dataset dataset) {
        long bytes = HEAP_BYTES_A_DATASET;
        switch (dataset.schema().geometry()) {
            case RectilinearGrid grid -> bytes += (long) HEAP_BYTES_AN_AXIS_VALUE * (grid.rows() + grid.columns());
            case Geometry.CurvilinearGrid grid -> bytes += heapBytes(grid.positionsSha256());
            case Geometry.Swath _ -> {}
        }
        for (Variable variable : dataset.schema().variables()) {
            bytes += heapBytes(variable.name()) + heapBytes(variable.units());
            bytes += heapBytes(variable.sampling().describe());
            for (Variable.Dimension dimension : variable.dimensions()) {
                bytes += heapBytes(dimension.name())
                        + heapBytes(dimension.meaning())
                        + (long) HEAP_BYTES_A_DIMENSION_VALUE
                                * dimension.values().size();
                bytes += dimension.timeKind().length();
                for (String label : dimension.labels()) {
                    bytes += heapBytes(label);
                }
            }
            for (Variable.ScalarCoordinate scalar : variable.scalars()) {
                bytes += heapBytes(scalar.name()) + heapBytes(scalar.value());
            }
        }
        for (var option : dataset.readerOptions().entrySet()) {
            bytes += heapBytes(option.getKey()) + heapBytes(option.getValue());
        }
        for (var variable : dataset.metadata().variables().entrySet()) {
            bytes += HEAP_BYTES_A_TEXT + heapBytes(variable.getKey()) + heapBytes(variable.getValue());
        }
        return bytes + heapBytes(dataset.metadata().attributes());
    }

    private static long heapBytes(Map<String, Object> attributes) {
        return attributes.entrySet().stream()
                .mapToLong(attribute -> heapBytes(attribute.getKey())
                        + (attribute.getValue() instanceof List<?> numbers
                                ? (long) HEAP_BYTES_A_DIMENSION_VALUE * numbers.size()
                                : heapBytes(attribute.getValue() instanceof String text ? text : "")))
                .sum();
    }

    private static long heapBytes(String text) {
        return HEAP_BYTES_A_TEXT + (long) Character.BYTES * text.length();
    }

    private static void checkSize(DatasetProto message) {
        DatasetProto.Rectilinear axes = message.getRectilinear();
        if (axes.getLatitudesCount() + axes.getLongitudesCount() > MAX_AXIS_VALUES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The grid has %,d rows and %,d columns; the limit is %,d together. Store it as several datasets.",
                    axes.getLatitudesCount(),
                    axes.getLongitudesCount(),
                    MAX_AXIS_VALUES);
        }
        if (message.getReaderOptionsCount() > MAX_READER_OPTIONS) {
            throw malformed("it has over %d reader options", MAX_READER_OPTIONS);
        }
        int bytes = message.getSerializedSize() - axes.getSerializedSize();
        if (bytes > MAX_DESCRIPTION_BYTES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The dataset's variables, dimensions and options take %,d bytes; the limit is %,d. Create it with fewer"
                            + " --variables.",
                    bytes,
                    MAX_DESCRIPTION_BYTES);
        }
    }

    private static void checkGeometry(Schema schema, boolean isSaved) {
        switch (schema.geometry()) {
            case RectilinearGrid grid
            when grid.hasGivenExtents() -> {
                if (!isSaved || !grid.extentsHoldCentres()) {
                    throw malformed("only a saved result has extents of its own, and they must hold its centres");
                }
            }
            case RectilinearGrid grid -> {
                if (!grid.isInOrder()) {
                    throw malformed(
                            "its grid needs at least 2 x 2 distinct positions, latitudes rising within [-90, 90]"
                                    + " degrees, and longitudes within [-180, 180) running east from their widest gap");
                }
            }
            case Geometry.CurvilinearGrid grid -> {
                if (grid.rows() < 1 || grid.columns() < 1) {
                    throw malformed("its grid has %d x %d cells", grid.rows(), grid.columns());
                }
            }
            case Geometry.Swath _ -> {
                if (schema.timing() != Schema.Timing.INSTANTS) {
                    throw malformed("each cell of a swath has an instant of its own, so its timing must be INSTANTS");
                }
            }
        }
    }

    private static void checkVariables(Schema schema) {
        Set<String> names = new HashSet<>();
        long layers = 0;
        for (Variable variable : schema.variables()) {
            if (variable.name().isEmpty() || !names.add(variable.name())) {
                throw malformed("each variable needs a name of its own");
            }
            checkLabel("name", variable.name());
            checkLabel("units", variable.units());
            for (Variable.Dimension dimension : variable.dimensions()) {
                checkLabel("dimension's name", dimension.name());
                checkLabel("dimension's calendar", dimension.timeKind());
                dimension.labels().forEach(label -> checkLabel("dimension's label", label));
            }
            long its = variable.dimensions().stream()
                    .mapToLong(dimension -> dimension.values().size())
                    .reduce(1, LongMath::saturatedMultiply);
            if (its == 0) {
                throw malformed("a variable has a dimension without values");
            }
            layers = LongMath.saturatedAdd(layers, its);
        }
        if (layers == 0) {
            throw malformed("it has no variable");
        }
        if (layers > MAX_LAYERS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A cell of this dataset would have over %,d values. Create it with fewer --variables.",
                    MAX_LAYERS);
        }
    }

    private static void checkLabel(String kind, String label) {
        if (label.length() > MAX_LABEL_CHARACTERS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A variable has %,d characters in its %s, '%s'; the limit is %,d. Shorten that in the file, or leave the"
                            + " variable out of --variables.",
                    label.length(),
                    kind,
                    Ascii.truncate(label, 40, "..."),
                    MAX_LABEL_CHARACTERS);
        }
    }

    @FormatMethod
    private static TrixelException malformed(String format, Object... arguments) {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT, "The dataset cannot be created: %s.", format.formatted(arguments));
    }
}
