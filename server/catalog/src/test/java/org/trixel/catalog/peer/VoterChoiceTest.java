package org.trixel.catalog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

class VoterChoiceTest {
    private final Federation federation = Samples.federation(305, 305, 305, 30);
    private final List<Member> voters = InitialVoters.of(federation);

    @Test
    void learnersAreSpreadEvenlyOverTheirSitesVotersButTheLeader() {
        assertThat(shares("b", choice -> choice.first().getFirst())).containsExactly(60, 60, 60, 60, 60);
        assertThat(shares("a", choice -> choice.first().getFirst())).containsExactly(75, 75, 75, 75);
    }

    @Test
    void aSiteWithoutSeatsSpreadsOverAllFollowers() {
        assertThat(shares("d", choice -> choice.first().getFirst())).hasSize(14).allMatch(share -> share <= 3);
    }

    @Test
    void theLearnersOfALostVoterDoNotAllTurnToTheSameOther() {
        Member lost = federation.member("b2");
        assertThat(shares("b", choice -> choice.local().get(choice.first().contains(lost) ? 1 : 0)))
                .containsExactly(75, 75, 75, 75);
    }

    private List<Integer> shares(String site, Function<VoterChoice, Member> chosen) {
        Multiset<Member> shares = HashMultiset.create();
        federation.membersAt(site).stream()
                .filter(member -> !voters.contains(member))
                .forEach(learner -> shares.add(chosen.apply(VoterChoice.of(learner, federation, voters, "a1"))));
        return shares.entrySet().stream().map(Multiset.Entry::getCount).toList();
    }
}
