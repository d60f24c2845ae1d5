package org.trixel.catalog.rebalance;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * Says at which sites nodes that are down may be made up for. Where most of a site is down, the cause is likelier to be
 * its power or its network than its disks, and the few nodes that are left could not hold it all.
 */
public final class HealingRule {
    private HealingRule() {}

    /** The sites at which at least half of the active nodes are up, and no fewer than the site keeps copies. */
    public static Set<String> sitesThatMayHeal(Federation federation, Set<Member> down) {
        TargetShares shares = new TargetShares(federation);
        return shares.sites().stream()
                .filter(site -> {
                    List<Member> active = federation.membersAt(site).stream()
                            .filter(federation::isActive)
                            .toList();
                    long up =
                            active.stream().filter(node -> !down.contains(node)).count();
                    return 2 * up >= active.size() && up >= shares.copiesAt(site);
                })
                .collect(Collectors.toSet());
    }
}
