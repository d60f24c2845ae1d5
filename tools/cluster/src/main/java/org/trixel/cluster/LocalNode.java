package org.trixel.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.trixel.cluster.link.EmulatorRoutes;

/**
 * A node as {@code cluster.json} lists it.
 *
 * @param pid its process, or the last one if it is stopped
 * @param http the base address of its HTTP port. It is left out if unknown, so that an earlier release can read the file.
 * @param dir holds its data and nothing else
 */
public record LocalNode(
        String name,
        String site,
        long pid,
        String url,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String http,
        String dir) {
    LocalNode withHttpPort(int port) {
        return new LocalNode(name, site, pid, url, "http://" + EmulatorRoutes.LOOPBACK + ":" + port, dir);
    }

    LocalNode withPid(long other) {
        return new LocalNode(name, site, other, url, http, dir);
    }
}
