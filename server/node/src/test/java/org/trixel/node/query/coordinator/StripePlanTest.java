package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.FakeNetwork;
import org.trixel.protocol.v1.ChunkSet;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.Stripe;

class StripePlanTest {
    private static final int CHUNKS = 914;

    @ParameterizedTest
    @CsvSource({"10, 10, 1", "60, 30, 2", "333, 31, 11"})
    void stripesShareTheChunksEvenlyAndEachServesFewOwners(int nodes, int stripes, int maxOwners) {
        List<Member> owners = Stream.concat(
                        Stream.of(FakeNetwork.A1),
                        IntStream.range(1, nodes).mapToObj(node -> new Member("n" + node, "a", "localhost", node, 2)))
                .toList();

        StripePlan plan = StripePlan.of(
                        new ChunkSelection(FetchRequest.getDefaultInstance(), CHUNKS), owners, new FakeNetwork())
                .orElseThrow();

        List<List<Integer>> shares = Stream.concat(
                        Stream.of(plan.own()), plan.others().stream().map(Stripe::getChunks))
                .map(ChunkSet::getIndicesList)
                .toList();
        assertThat(shares.stream().flatMap(List::stream)).hasSize(CHUNKS).doesNotHaveDuplicates();
        assertThat(shares).hasSize(stripes).allSatisfy(share -> {
            assertThat(share).hasSizeLessThan((int) (1.1 * CHUNKS / stripes));
            assertThat(share.stream().map(chunk -> chunk % nodes).distinct()).hasSizeLessThanOrEqualTo(maxOwners);
        });
    }
}
