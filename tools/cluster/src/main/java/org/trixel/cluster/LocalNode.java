package org.trixel.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.cluster.link.EmulatorRoutes;

/**
 * A node as {@code cluster.json} lists it.
 *
 * @param rack the one with which it was added, if any. If not, it is left out like {@code http}.
 * @param pid its process, or the last one if it is stopped
 * @param http the base address of its HTTP port. It is left out if unknown, so that an earlier release can read the file.
 * @param dir holds its data and nothing else
 * @param disks hold its pieces, if there are any. If not, it is left out like {@code http}.
 */
public record LocalNode(
        String name,
        String site,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        String rack,

        long pid,
        String url,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String http,
        String dir,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<String> disks) {
    LocalNode withHttpPort(int port) {
        return new LocalNode(name, site, rack, pid, url, "http://" + EmulatorRoutes.LOOPBACK + ":" + port, dir, disks);
    }

    LocalNode withPid(long other) {
        return new LocalNode(name, site, rack, other, url, http, dir, disks);
    }
}
