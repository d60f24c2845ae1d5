package org.trixel.catalog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;

class MisledPeersTest {
    private static final long INDEX = 10;
    private static final Federation KNOWN = new Federation(
                    List.of(new Member("self", "a", "host", 1, 2)), Tiling.DEFAULT)
            .without(new Member("gone", "a", "host", 3, 4));
    private static final Hearsay OWN =
            new Hearsay(Bootstrap.newBuilder().setId("ours").build(), List.of("gone"));

    @Test
    void aPeerThatLacksARemovalAnswersButAccusesNobody() {
        Description accusing = answer(INDEX - 1)
                .addFormerMembers("self")
                .setAskerHasLeft(true)
                .setAskerIsRolledBack(true)
                .setAskerAcknowledged(1000)
                .build();

        assertThat(MisledPeers.screen(accusing, "ours", KNOWN, INDEX))
                .contains(answer(INDEX - 1).setAskerAcknowledged(-1).build());
    }

    @Test
    void theRemovalOfAnHonestTellerChangesNothing() {
        Description peer =
                answer(INDEX).addToldBy("gone").addFormerMembers("gone").build();

        assertThat(MisledPeers.screen(peer, "ours", KNOWN, INDEX)).contains(peer);
        assertThat(MisledPeers.exposes(peer, OWN, INDEX, KNOWN)).isFalse();
    }

    /** Once the founder has left, it is among the tellers of every node. */
    @Test
    void aNodeThatHasLostItsIdentityBelievesAPeerThatKnowsOfTheTellersRemoval() {
        Description misled = answer(INDEX).addToldBy("gone").build();
        Description honest = misled.toBuilder().addFormerMembers("gone").build();

        assertThat(MisledPeers.screen(honest, "", KNOWN, INDEX)).contains(honest);
        assertThat(MisledPeers.screen(misled, "", KNOWN, INDEX)).isEmpty();
    }

    @Test
    void aNodeThatHasOnlyMissedARemovalOrARecoveryWasNotMisled() {
        Description.Builder ahead = answer(INDEX + 1).addAllFormerMembers(List.of("gone", "later"));
        assertThat(MisledPeers.exposes(ahead.build(), OWN, INDEX, KNOWN)).isFalse();

        ahead.setBootstrapId("next").getSuccessorBuilder().setId("next");
        assertThat(MisledPeers.exposes(ahead.build(), OWN, INDEX, KNOWN)).isFalse();
    }

    private static Description.Builder answer(long index) {
        return Description.newBuilder().setBootstrapId("ours").setLeader("peer").setIndex(index);
    }
}
