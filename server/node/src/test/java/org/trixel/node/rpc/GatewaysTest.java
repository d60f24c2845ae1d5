package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;

class GatewaysTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "5, 3", "6, 6", "7, 7", "18, 18", "60, 60", "60, 7", "10, 60", "333, 333", "333, 100"})
    void everyNodeOfASiteCarriesAboutAsMuchAndAnyLivingOneCanStandIn(int nodesHere, int nodesThere) {
        Federation federation = new Federation(
                Stream.concat(site("a", nodesHere), site("b", nodesThere)).toList(), Tiling.DEFAULT);
        List<Member> far = federation.membersAt("b");
        Multiset<Member> callers = HashMultiset.create();
        for (Member node : federation.membersAt("a")) {
            Gateways gateways = new Gateways(federation, List.of(), node);
            assertThat(gateways.usualAt("b")).doesNotHaveDuplicates().hasSize(Math.min(Gateways.PER_SITE, nodesThere));
            assertThat(gateways.at("b", far.getLast()::equals)).containsExactly(far.getLast());
            callers.addAll(gateways.usualAt("b"));
        }
        int most = Gateways.PER_SITE * Math.ceilDiv(nodesHere, nodesThere);
        assertThat(far).allMatch(node -> callers.count(node) <= most);
    }

    @ParameterizedTest
    @CsvSource({"19, false", "20, true", "60, true", "333, true"})
    void theVotersOfALargeSiteAreNoGatewaysAndTheOthersShareTheirPart(int nodes, boolean areSpared) {
        Federation federation =
                new Federation(Stream.concat(site("a", nodes), site("b", nodes)).toList(), Tiling.DEFAULT);
        List<Member> voters = federation.membersAt("b").subList(0, 5);
        Multiset<Member> callers = HashMultiset.create();
        federation.membersAt("a").forEach(node -> callers.addAll(new Gateways(federation, voters, node).usualAt("b")));

        assertThat(voters).allMatch(voter -> callers.contains(voter) != areSpared);
        assertThat(callers.elementSet())
                .hasSize(areSpared ? nodes - voters.size() : nodes)
                .allMatch(node -> callers.count(node) <= 2 * Gateways.PER_SITE);
    }

    private static Stream<Member> site(String name, int nodes) {
        return IntStream.range(0, nodes).mapToObj(node -> new Member(name + node, name, "localhost", 1, 2));
    }
}
