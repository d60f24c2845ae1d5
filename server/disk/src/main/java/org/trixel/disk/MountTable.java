package org.trixel.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Tells a bare mount point from an empty folder, as far as the machine's own tables can.
 *
 * @param wanted a file like {@code /etc/fstab}
 * @param present one like {@code /proc/self/mounts}
 */
record MountTable(Path wanted, Path present) {
    static final MountTable REAL = new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

    /** Whether a file system is meant to be mounted at or above a folder, and is not. */
    boolean lacksMountFor(Path folder) throws IOException {
        if (!Files.isReadable(wanted) || !Files.isReadable(present)) {
            return false;
        }
        List<String> mounted = mountPointsIn(present);
        for (String point : mountPointsIn(wanted)) {
            if (!point.equals("/") && (folder + "/").startsWith(point.endsWith("/") ? point : point + "/")) {
                Path path = Path.of(point);
                if (!Files.exists(path) || !mounted.contains(path.toRealPath().toString())) {
                    return true;
                }
            }
        }
        return false;
    }

    private static List<String> mountPointsIn(Path table) throws IOException {
        return new String(Files.readAllBytes(table), UTF_8)
                .lines()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(fields -> fields.length > 2 && !fields[0].startsWith("#"))
                .map(fields -> fields[1].replace("\\040", " "))
                .toList();
    }
}
