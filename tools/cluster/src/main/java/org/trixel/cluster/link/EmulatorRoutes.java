package org.trixel.cluster.link;

import java.util.List;

/**
 * Sends traffic between sites through the {@link LinkEmulator} by name resolution alone, so that nodes need not know
 * of it. All nodes of a site share a host name. At that site it means 127.0.0.1, where they listen; at another it means
 * that other site's <i>gateway</i>, a loopback address where the emulator listens on the same ports.
 */
public final class EmulatorRoutes {
    public static final String LOOPBACK = "127.0.0.1";

    private EmulatorRoutes() {}

    public static String hostOf(String site) {
        return site + ".localhost";
    }

    static String gatewayOf(int site) {
        return "127.0." + (site + 1) + ".1";
    }

    /** For {@code -Djdk.net.hosts.file}, which replaces all other resolution, even of the machine's own name. */
    public static String hostsFile(List<String> sites, String here, String machineName) {
        var lines = new StringBuilder(LOOPBACK + " localhost " + machineName + "\n");
        for (String site : sites) {
            String address = site.equals(here) ? LOOPBACK : gatewayOf(sites.indexOf(here));
            lines.append(address).append(' ').append(hostOf(site)).append('\n');
        }
        return lines.toString();
    }
}
