package org.trixel.catalog.raft;

import java.util.List;
import java.util.stream.Stream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;

/**
 * The seed list: the members that a node's configuration file names. It only has to be good enough to find the catalog,
 * whose member registry is the authority.
 *
 * @param initialMembers the members at the bootstrap; the same on every node, for ever
 * @param joined some of the nodes that joined later, and this one if it is among them
 * @param weight the weight with which this node will join, if it has yet to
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
