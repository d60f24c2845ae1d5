package org.trixel.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.federation.Member;

class IngestNodesTest {
    private static final List<Member> NODES = IntStream.range(0, 20)
            .mapToObj(node -> new Member("n" + node, "a", "n" + node, 1, 2))
            .toList();
    private static final List<String> DATASETS =
            IntStream.range(0, 400).mapToObj(number -> "d" + number).toList();

    @Test
    void datasetsSpreadOverAllNodesAndMoveOnlyIfTheirOwnIsLost() {
        assertThat(DATASETS.stream()
                        .map(name -> IngestNodes.homeAmong(NODES, name).orElseThrow()))
                .containsAll(NODES);
        assertThat(DATASETS)
                .filteredOn(name ->
                        !IngestNodes.homeAmong(NODES.subList(1, 20), name).equals(IngestNodes.homeAmong(NODES, name)))
                .isNotEmpty()
                .allSatisfy(
                        name -> assertThat(IngestNodes.homeAmong(NODES, name)).contains(NODES.getFirst()));
    }

    @Test
    void aSmallSiteNamesNone() {
        assertThat(IngestNodes.homeAmong(NODES.subList(0, 5), "rain")).isEmpty();
    }
}
