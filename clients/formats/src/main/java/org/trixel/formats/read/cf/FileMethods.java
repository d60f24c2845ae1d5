package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileArray;

/** Restates as CF the method in time that E3SM's EAMxx gives all its variables at once, in {@code averaging_type}. */
final class FileMethods {
    private static final String ATTRIBUTE = "averaging_type";
    private static final Map<String, String> IN_CF =
            Map.of("average", "mean", "max", "maximum", "min", "minimum", "instant", "point");

    private FileMethods() {}

    static List<FileArray> restate(List<FileArray> arrays, ArrayFile file) {
        if (file.groupAttributes().get().values().stream().noneMatch(group -> group.has(ATTRIBUTE))) {
            return arrays;
        }
        return arrays.stream().map(array -> restate(array, file)).toList();
    }

    private static FileArray restate(FileArray array, ArrayFile file) {
        String method =
                IN_CF.get(file.attributesSeenFrom(array.group()).text(ATTRIBUTE).toLowerCase(Locale.ROOT));
        String own = array.attributes().text("cell_methods");
        boolean isAlongTime = array.dimensions().size() > 1
                && array.dimensions().stream().anyMatch(each -> each.name().equals("time"));
        return method == null || !isAlongTime || own.contains("time:")
                ? array
                : array.with(array.attributes().with("cell_methods", ("time: " + method + " " + own).trim()));
    }
}
