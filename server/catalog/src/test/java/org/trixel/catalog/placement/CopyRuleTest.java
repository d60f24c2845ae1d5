package org.trixel.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.catalog.Samples;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

class CopyRuleTest {
    /** Every one of the 32,768 sets of nodes, against every one of the 135 losses. */
    @Test
    void theRuleIsMetByExactlyTheCopiesThatOutliveAnySiteAndTwoNodes() {
        Federation federation = Samples.federation(5, 5, 5);
        CopyRule rule = CopyRule.of(federation);
        Set<Integer> losses = new HashSet<>();
        for (int site = 0; site < 3; site++) {
            for (int pair = 0; pair < 15 * 15; pair++) {
                losses.add(0b11111 << 5 * site | 1 << pair / 15 | 1 << pair % 15);
            }
        }
        losses.removeIf(loss -> Integer.bitCount(loss) != 7);
        assertThat(losses).hasSize(135);

        int[] metBySize = new int[16];
        for (int copies = 0; copies < 1 << 15; copies++) {
            int set = copies;
            List<Member> members = BitSet.valueOf(new long[] {set}).stream()
                    .mapToObj(federation.members()::get)
                    .toList();
            assertThat(rule.isMet(members))
                    .as("%s", members)
                    .isEqualTo(losses.stream().allMatch(loss -> (set & ~loss) != 0));
            metBySize[members.size()] += rule.isMet(members) ? 1 : 0;
        }
        assertThat(metBySize).startsWith(0, 0, 0, 0, 0, 1500, 4300);
    }

    /** Every set of voters that are up, against the worst loss of each size. */
    @Test
    void whatIsSaidToBeSurvivedLeavesAMajorityOfTheSeats() {
        Federation federation = Samples.federation(5, 5, 5);
        for (int up = 0; up < 1 << 15; up++) {
            int afterSite = Math.min(
                    Integer.bitCount(up & ~0b11111),
                    Math.min(Integer.bitCount(up & ~(0b11111 << 5)), Integer.bitCount(up & ~(0b11111 << 10))));
            String expected = switch (afterSite) {
                case 10 -> "the loss of one whole site and any two more nodes";
                case 9 -> "the loss of one whole site and any one more node";
                case 8 -> "the loss of one whole site";
                default ->
                    switch (Math.clamp(Integer.bitCount(up), 7, 10)) {
                        case 10 -> "the loss of any two nodes, but not of a site";
                        case 9 -> "the loss of any one node, but not of a site";
                        case 8 -> "restarts, but not the loss of a node or a site";
                        default -> "nothing";
                    };
            };
            List<Member> voters = BitSet.valueOf(new long[] {up}).stream()
                    .mapToObj(federation.members()::get)
                    .toList();
            assertThat(CopyRule.of(federation)
                            .limitedTo(voters, 8)
                            .map(CopyRule::description)
                            .orElse("nothing"))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1     | a1             | false | restarts, but not the loss of a node or a site
            3     | a1 a2          | false | the loss of any one node, but not of a site
            2 2   | a1 a2          | false | the loss of any one node, but not of a site
            5 5   | a1 a2 b1       | false | the loss of any two nodes, but not of a site
            1 1 1 | a1 b1          | false | the loss of one whole site
            5 1 1 | a1 b1          | false | restarts, but not the loss of the site with the most nodes
            3 3 3 | a1 b1 c1       | false | the loss of one whole site and any one more node
            7 7 7 | a1 a2 b1 b2 c1 | true  | the loss of one whole site and any two more nodes
            """)
    void aFederationAsksForWhatItsSizeCanSurvive(String sizes, String minCopies, boolean fullSize, String survives) {
        Federation federation = Samples.federation(
                Stream.of(sizes.split(" ")).mapToInt(Integer::parseInt).toArray());
        CopyRule rule = CopyRule.of(federation);
        List<Member> copies = new ArrayList<>(
                Stream.of(minCopies.split(" ")).map(federation::member).toList());
        assertThat(rule.isMet(copies)).isTrue();
        assertThat(rule.isFullSize()).isEqualTo(fullSize);
        assertThat(rule.description()).isEqualTo(survives);
        List<Member> voters = InitialVoters.of(federation);
        assertThat(rule.limitedTo(voters, voters.size() / 2 + 1)
                        .flatMap(kept -> kept.limitedTo(copies, 1))
                        .map(CopyRule::description))
                .contains(survives);

        copies.removeLast();
        copies.addAll(List.copyOf(copies));
        assertThat(rule.isMet(copies)).as("one fewer, and the others twice").isFalse();
    }
}
