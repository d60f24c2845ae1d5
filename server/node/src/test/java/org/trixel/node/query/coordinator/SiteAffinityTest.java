package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteAffinityTest {
    private static final List<String> SITES = List.of("a", "b", "c");

    @Test
    void sitesThatAskInAnyOrderGetEveryChunkOnceAndMostlyTheirOwn() {
        Random random = new Random(1);
        SiteAffinity chunks = new SiteAffinity(IntStream.range(0, 900), chunk -> SITES.get(chunk % 3));
        List<Integer> taken = new ArrayList<>();
        int own = 0;
        while (chunks.hasNext()) {
            int site = random.nextInt(3);
            taken.add(taken.size() % 100 == 0 ? chunks.takeFirst() : chunks.takeFor(SITES.get(site)));
            own += taken.getLast() % 3 == site ? 1 : 0;
        }

        assertThat(taken.stream().sorted())
                .containsExactlyElementsOf(IntStream.range(0, 900).boxed().toList());
        assertThat(own).isGreaterThan(800);
    }

    @Test
    void chunksWithoutAFavouriteKeepTheirOrder() {
        SiteAffinity chunks = new SiteAffinity(IntStream.range(0, 100), _ -> "");

        assertThat(IntStream.range(0, 100).map(turn -> chunks.takeFor(SITES.get(turn % 3))))
                .isSorted();
        assertThat(chunks.hasNext()).isFalse();
    }
}
