package org.trixel.catalog.raft;

import java.util.List;
import java.util.stream.Stream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.Standing;

/**
 * What a node's configuration says of the members. It only has to be good enough to find the catalog, which knows better.
 *
 * @param founders the same on every node, for ever
 * @param joined some of the later nodes, and this one if it is among them
 * @param weight this node's, if it has yet to join
 */
public record Configured(Federation founders, List<Member> joined, double weight) {
    public Configured {
        weight = new Standing(weight, false).weight();
    }

    public static Configured of(Federation founders) {
        return new Configured(founders, List.of(), Standing.DEFAULT.weight());
    }

    public List<Member> all() {
        return Stream.concat(founders.members().stream(), joined.stream()).toList();
    }
}
