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
 * @param initialMembers the members at the bootstrap, with the racks that they had then; the same on every node, for ever
 * @param joined some of the nodes that joined later, and this one if it is among them
 * @param settings the weight and rack with which this node will join, if it has yet to
 */
public record SeedMembers(Federation initialMembers, List<Member> joined, MemberSettings settings) {

    public static SeedMembers of(Federation initialMembers) {
        return new SeedMembers(initialMembers, List.of(), MemberSettings.DEFAULT);
    }

    public List<Member> all() {
        return Stream.concat(initialMembers.members().stream(), joined.stream()).toList();
    }
}
