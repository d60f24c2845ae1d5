package org.trixel.formats.read.hdf5;

import static java.util.Objects.requireNonNull;

import io.jhdf.api.Dataset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayDimension;

/**
 * Names the dimensions of HDF5 datasets: by their dimension scales, as NetCDF-4 does; failing that by a {@code
 * DimensionNames} attribute, as NASA's products do; and failing that by their lengths.
 */
final class Hdf5Dimensions {
    private static final long UNLIMITED = -1;

    private final Map<Dataset, ArrayAttributes> datasets;
    private final Map<Long, Dataset> scalesByAddress = new HashMap<>();
    private final Map<Long, Dataset> scalesByNetcdfId = new HashMap<>();
    private final Map<Dataset, List<@Nullable Dataset>> scalesByDataset = new HashMap<>();

    /** Each variable along an unlimited dimension grows by itself; the dimension is as long as the longest. */
    private final Map<Dataset, Integer> unlimitedLengths = new HashMap<>();

    Hdf5Dimensions(Map<Dataset, ArrayAttributes> datasets) {
        this.datasets = datasets;
        datasets.forEach((dataset, attributes) -> {
            if (isScale(dataset)) {
                scalesByAddress.put(dataset.getAddress(), dataset);
                attributes.numbers("_Netcdf4Dimid").forEach(id -> scalesByNetcdfId.put(id.longValue(), dataset));
            }
        });
        for (Dataset dataset : datasets.keySet()) {
            List<@Nullable Dataset> scales = scalesOf(dataset);
            scalesByDataset.put(dataset, scales);
            for (int axis = 0; axis < scales.size(); axis++) {
                if (scales.get(axis) != null && dataset.getMaxSize()[axis] == UNLIMITED) {
                    unlimitedLengths.merge(scales.get(axis), dataset.getDimensions()[axis], Math::max);
                }
            }
        }
    }

    List<ArrayDimension> of(Dataset dataset) {
        int[] lengths = dataset.getDimensions();
        String[] names = attributesOf(dataset).text("DimensionNames").split(",", -1);
        var dimensions = new ArrayList<ArrayDimension>();
        for (int axis = 0; axis < lengths.length; axis++) {
            Dataset scale = requireNonNull(scalesByDataset.get(dataset)).get(axis);
            if (scale != null) {
                int length = dataset.getMaxSize()[axis] == UNLIMITED
                        ? requireNonNull(unlimitedLengths.get(scale))
                        : lengths[axis];
                dimensions.add(new ArrayDimension(scale.getPath(), scale.getName(), length));
            } else if (names.length == lengths.length && !names[axis].isBlank()) {
                dimensions.add(ArrayDimension.named(names[axis].trim(), lengths[axis]));
            } else {
                dimensions.add(ArrayDimension.unnamed(lengths[axis], dimensions));
            }
        }
        return dimensions;
    }

    private List<@Nullable Dataset> scalesOf(Dataset dataset) {
        var scales = new Dataset[dataset.getDimensions().length];
        List<Number> addresses = attributesOf(dataset).numbers(Hdf5Attributes.DIMENSION_LIST);
        if (addresses.size() == scales.length) {
            Arrays.setAll(
                    scales, axis -> scalesByAddress.get(addresses.get(axis).longValue()));
        } else if (isScale(dataset) && scales.length > 0) {
            // A scale cannot have scales, so NetCDF lists the other dimensions of one by their numbers.
            List<Number> ids = attributesOf(dataset).numbers("_Netcdf4Coordinates");
            scales[0] = dataset;
            for (int axis = 1; axis < Math.min(scales.length, ids.size()); axis++) {
                scales[axis] = scalesByNetcdfId.get(ids.get(axis).longValue());
            }
        }
        return Arrays.asList(scales);
    }

    private ArrayAttributes attributesOf(Dataset dataset) {
        return requireNonNull(datasets.get(dataset));
    }

    private boolean isScale(Dataset dataset) {
        return attributesOf(dataset).text("CLASS").equals("DIMENSION_SCALE");
    }
}
