package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.federation.Member;

class MergerPlacementTest {
    private static final List<Member> OWNERS = IntStream.range(0, 10)
            .mapToObj(node -> new Member("n" + node, "a", "n" + node, 1, 2))
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {1, 9, 23})
    void theChunksThatOneStripeLeftAreDealtEvenlyToTheOtherOwners(int first) {
        MergerPlacement usual = among(OWNERS);
        MergerPlacement leftovers = usual.forLeftovers(first);

        assertThat(IntStream.range(0, OWNERS.size() - 1)
                        .mapToObj(turn -> firstAsked(leftovers, first + turn * OWNERS.size())))
                .doesNotHaveDuplicates()
                .doesNotContain(firstAsked(usual, first));
    }

    @Test
    void theTurnOfASlowOwnerPassesToTheNextAndASlowCoordinatorIsTheLastResort() {
        MergerPlacement placement = new MergerPlacement(
                OWNERS.getFirst(),
                OWNERS.subList(0, 4),
                Optional.empty(),
                Optional::empty,
                Optional.empty(),
                nodes -> nodes.stream()
                        .filter(node -> OWNERS.indexOf(node) % 2 == 1)
                        .toList());

        assertThat(IntStream.range(0, 4).map(chunk -> OWNERS.indexOf(firstAsked(placement, chunk))))
                .containsExactly(1, 1, 3, 3);
        assertThat(placement.forChunk(0, Optional.empty()).getFirst().mergers()).endsWith(OWNERS.getFirst());
    }

    @Test
    void aLoneOwnerTakesItsOwnLeftovers() {
        assertThat(firstAsked(among(OWNERS.subList(0, 1)).forLeftovers(3), 3)).isEqualTo(OWNERS.getFirst());
    }

    private static MergerPlacement among(List<Member> owners) {
        return new MergerPlacement(owners.getFirst(), owners, Optional.empty(), Optional::empty);
    }

    private static Member firstAsked(MergerPlacement placement, int chunk) {
        return placement.forChunk(chunk, Optional.empty()).getFirst().mergers().getFirst();
    }
}
