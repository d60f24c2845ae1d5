package org.trixel.cluster;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.NodeConfig;

/**
 * The steps of adding a node that {@link ClusterSetup} and {@link Deployment} share: choosing its name, and adding its
 * address to the other nodes' configurations.
 */
final class NewNodeSetup {
    private NewNodeSetup() {}

    /** @param everyone all that were ever members, since a name is not used twice */
    static String nextNameAt(String site, List<Member> everyone, Collection<String> spent) {
        if (!site.matches("[A-Za-z][\\w-]*")
                || everyone.stream().anyMatch(member -> member.name().equals(site))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' cannot name a site. Use a letter, then letters, digits and hyphens, and not a node's name.",
                    site);
        }
        checkSpelling(site, everyone);
        Set<String> taken = everyone.stream()
                .flatMap(member -> Stream.of(member.name(), member.site()))
                .collect(Collectors.toSet());
        return firstNameAt(site, Sets.union(taken, Set.copyOf(spent)));
    }

    static String firstNameAt(String site, Set<String> taken) {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> site + "-" + number)
                .filter(name -> !taken.contains(name))
                .findFirst()
                .orElseThrow();
    }

    /** One place under two names would get the copies that are meant for two places. */
    static void checkSpelling(String site, List<Member> others) {
        List<String> sites = others.stream().map(Member::site).distinct().toList();
        for (String known : sites) {
            if (!sites.contains(site) && known.replaceAll("[_-]", "").equalsIgnoreCase(site.replaceAll("[_-]", ""))) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "'%s' and '%s' look like one site. Spell it in one way, or give two sites distinct names.",
                        known,
                        site);
            }
        }
    }

    /** Leaves relative paths unresolved, so that the configuration can be written back unchanged. */
    static NodeConfig readConfig(Path config) {
        return NodeConfig.read(config, Path.of(""));
    }

    /** Lets an older node find the catalog after the loss of its disk, even if all the voters are newer nodes. */
    static void addToSeedMembers(List<Path> configs, List<Member> joined) throws IOException {
        for (Path config : configs) {
            readConfig(config).withJoined(joined).write(config);
        }
        JoinedNames.keep(NodeConfig.read(configs.getFirst()).credentials(), joined.getLast());
    }
}
