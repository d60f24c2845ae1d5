package org.trixel.model.federation;

/**
 * A node of the federation. Clients and nodes reach it on {@code port}, and the catalog's voters on {@code raftPort}.
 */
public record Member(String name, String site, String host, int port, int raftPort) {
    @Override
    public String toString() {
        return name;
    }
}
