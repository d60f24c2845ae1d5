package org.trixel.formats.read.hdf5;

import com.google.common.base.Throwables;
import io.jhdf.HdfFile;
import io.jhdf.api.Attribute;
import io.jhdf.api.Dataset;
import io.jhdf.api.Group;
import io.jhdf.api.Node;
import io.jhdf.dataset.DatasetReader;
import io.jhdf.exceptions.HdfException;
import io.jhdf.nio.FileChannelFromSeekableByteChannel;
import io.jhdf.object.datatype.EnumDataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import io.jhdf.storage.HdfBackingStorage;
import java.io.IOException;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.Attributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.Unreadable;

/** HDF5, and NetCDF-4, which is HDF5 with named dimensions. jHDF reads the structure. Links are not followed. */
public final class Hdf5File {
    private static final byte[] SIGNATURE = {(byte) 0x89, 'H', 'D', 'F', '\r', '\n', 0x1a, '\n'};
    private static final String BARE_DIMENSION = "This is a netCDF dimension but not a netCDF variable";
    private static final String RENAMED = "_nc4_non_coord_";

    private Hdf5File() {}

    /** The signature may follow a user block of 512 bytes, or of twice that, and so on. */
    public static boolean recognises(FileBytes bytes) throws IOException {
        for (long offset = 0; offset + SIGNATURE.length <= bytes.size(); offset = Math.max(512, 2 * offset)) {
            if (Arrays.equals(bytes.read(offset, SIGNATURE.length), SIGNATURE)) {
                return true;
            }
        }
        return false;
    }

    public static ArrayFile open(FileBytes bytes) {
        try {
            return read(bytes);
        } catch (HdfException e) {
            if (String.valueOf(Throwables.getRootCause(e).getMessage()).contains("datatype version '5'")) {
                throw new Unreadable(
                        "it has types in the format of HDF5 2.0, or is damaged. Write it without libver='latest'");
            }
            throw e;
        }
    }

    private static ArrayFile read(FileBytes bytes) {
        var file = new HdfFile(new FileChannelFromSeekableByteChannel(new StructureChannel(bytes)));
        bytes.require(0, file.getHdfBackingStorage().getSuperblock().getEndOfFileAddress());
        var datasets = new LinkedHashMap<Dataset, Attributes>();
        collect(file, new HashSet<>(), datasets);

        var dimensions = new Hdf5Dimensions(datasets);
        var storage = new Hdf5Storage(file.getHdfBackingStorage(), bytes);
        var arrays = new ArrayList<FileArray>();
        datasets.forEach((dataset, attributes) -> {
            if (!attributes.text("NAME").startsWith(BARE_DIMENSION)) {
                String name = dataset.getName().replace(RENAMED, "");
                String group = dataset.getParent().getPath();
                arrays.add(new FileArray(group, name, dimensions.of(dataset), attributes, storage.contentOf(dataset)));
            }
        });
        boolean isNetcdf = datasets.values().stream().anyMatch(attributes -> attributes.has("_Netcdf4Dimid"));
        return new ArrayFile(isNetcdf ? "NetCDF-4" : "HDF5", arrays, bytes);
    }

    private static void collect(Group group, Set<Long> seen, Map<Dataset, Attributes> datasets) {
        if (!seen.add(group.getAddress())) {
            return;
        }
        for (Node child : new TreeMap<>(group.getChildren()).values()) {
            if (child instanceof Dataset dataset) {
                datasets.put(dataset, attributesOf(dataset));
            } else if (child instanceof Group inner) {
                collect(inner, seen, datasets);
            }
        }
    }

    private static Attributes attributesOf(Dataset dataset) {
        var values = new HashMap<String, List<Object>>();
        for (Attribute attribute : dataset.getAttributes().values()) {
            if (isPlain(attribute)) {
                var flat = new ArrayList<>();
                flatten(dataOf(attribute), flat);
                values.put(attribute.getName(), flat);
            }
        }
        return new Attributes(values);
    }

    private static boolean isPlain(Attribute attribute) {
        return !attribute.isEmpty()
                && attribute.getSize() > 0
                && switch (attribute.getDataType()) {
                    case FixedPoint _, FloatingPoint _, EnumDataType _, StringData _ -> true;
                    case VariableLength type -> type.isVariableLengthString();
                    default -> false;
                };
    }

    /** An enumeration's fill value is wanted as its number, not its label. */
    private static Object dataOf(Attribute attribute) {
        if (attribute.getDataType() instanceof EnumDataType labels) {
            HdfBackingStorage storage = attribute.getNode().getHdfFile().getHdfBackingStorage();
            return DatasetReader.readDataset(
                    labels.getBaseType(), attribute.getBuffer(), attribute.getDimensions(), storage);
        }
        return attribute.getData();
    }

    private static void flatten(Object data, List<Object> flat) {
        if (data.getClass().isArray()) {
            for (int index = 0; index < Array.getLength(data); index++) {
                flatten(Array.get(data, index), flat);
            }
        } else {
            flat.add(data);
        }
    }
}
