package org.trixel.cluster;

/**
 * A node as {@code cluster.json} lists it.
 *
 * @param pid its process, or the last one if it is stopped
 * @param dir holds its data and nothing else
 */
public record LocalNode(String name, String site, long pid, String url, String dir) {
    LocalNode withPid(long other) {
        return new LocalNode(name, site, other, url, dir);
    }
}
