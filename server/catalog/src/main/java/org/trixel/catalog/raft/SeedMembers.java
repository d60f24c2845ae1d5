package org.trixel.catalog.raft;

import java.util.List;
import java.util.stream.Stream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;

/**
 * What a node's configuration says of the members. It only has to be good enough to find the catalog, which knows better.
 *
 * @param initialMembers the same on every node, for ever
 * @param joined some of the later nodes, and this one if it is among them
 * @param weight this node's, if it has yet to join
 */
public record SeedMembers(Federation initialMembers, List<Member> joined, double weight) {
    public SeedMembers {
        weight = new MemberSettings(weight, false).weight();
    }

    public static SeedMembers of(Federation initialMembers) {
        return new SeedMembers(initialMembers, List.of(), MemberSettings.DEFAULT.weight());
    }

    public List<Member> all() {
        return Stream.concat(initialMembers.members().stream(), joined.stream()).toList();
    }
}
