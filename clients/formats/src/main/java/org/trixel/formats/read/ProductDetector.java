package org.trixel.formats.read;

import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.python.PythonFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;

/** Recognises the products in NetCDF or HDF5 whose positions only Python's libraries can work out. */
final class ProductDetector {
    private static final Set<String> CF_RADIAL_1 = Set.of("sweep_start_ray_index", "azimuth", "elevation", "range");
    private static final Set<String> CF_RADIAL_2 = Set.of("sweep_group_name", "azimuth", "elevation", "range");
    private static final Pattern LATITUDE = Pattern.compile("(?i)(.*_)?lat(itude)?");

    private ProductDetector() {}

    /** Empty for any other file, and for one that has been given its cells' positions. */
    static Optional<PythonFile.Kind> kindOf(ArrayFile file, Reading reading) {
        return reading.has(ReadingKey.LATITUDE)
                ? Optional.empty()
                : byLayout(file).filter(kind -> file.arrays().stream().noneMatch(array -> isPosition(array, kind)));
    }

    private static Optional<PythonFile.Kind> byLayout(ArrayFile file) {
        ArrayAttributes what = file.groupAttributes().get().get("/what/");
        String object = what == null ? "" : what.text("object");
        Set<String> names = file.arrays().stream().map(FileArray::name).collect(Collectors.toSet());
        if (object.matches("PVOL|SCAN") || names.containsAll(CF_RADIAL_1) || names.containsAll(CF_RADIAL_2)) {
            return Optional.of(PythonFile.Kind.RADAR_VOLUME);
        }
        if (object.matches("COMP|IMAGE|CVOL")) {
            return Optional.of(PythonFile.Kind.ODIM_IMAGE);
        }
        return Optional.of(PythonFile.Kind.HDF_EOS5)
                .filter(_ -> names.contains("StructMetadata.0")
                        && file.arrays().stream()
                                .anyMatch(array -> array.group().startsWith("/HDFEOS/GRIDS/")));
    }

    /** A radar's own latitude may run along its rays, and a grid of HDF-EOS may have CF's grid mapping too. */
    private static boolean isPosition(FileArray array, PythonFile.Kind kind) {
        boolean isRadar = kind == PythonFile.Kind.RADAR_VOLUME;
        return (LATITUDE.matcher(array.name()).matches() && array.dimensions().size() > (isRadar ? 1 : 0))
                || (!isRadar && array.attributes().has("grid_mapping_name"))
                || (array.isAxis() && array.attributes().text("units").equals("degrees_north"));
    }
}
