package org.trixel.catalog.peer;

import org.trixel.model.federation.Member;

/**
 * Where a node sends its proposals. A learner sends them to the voter that it follows, which forwards them. So the
 * leader has fourteen callers whatever the size of the federation, and a new one need not shake hands with every node.
 *
 * @param via the leader itself, or a voter that hears from it
 */
record WriteRoute(Member leader, Member via) {

    static WriteRoute direct(Member leader) {
        return new WriteRoute(leader, leader);
    }

    boolean isDirect() {
        return via.equals(leader);
    }
}
