package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.AvoidRequest;

class SiteHealthTest {
    private static List<Member> site(int size) {
        return IntStream.range(0, size)
                .mapToObj(node -> new Member("a" + node, "a", "localhost", 1, 2))
                .toList();
    }

    private static AvoidRequest.Builder forAnHour() {
        return AvoidRequest.newBuilder().setMillis(3_600_000);
    }

    @Test
    void verdictsCountAgainstAFifthAtMostAndEveryCopyPicksTheSameNodes() {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            List<Member> site = site(random.nextInt(3, 100));
            List<Consumer<SiteHealth>> news = new ArrayList<>();
            for (int verdict = random.nextInt(2 * site.size()); verdict > 0; verdict--) {
                Member node = site.get(random.nextInt(site.size()));
                AvoidRequest slow =
                        forAnHour().setSlowness(3 + site.indexOf(node) % 4).build();
                news.add(random.nextInt(8) == 0 ? table -> table.beginSilence(node) : table -> table.heard(node, slow));
            }
            List<Fitness> first = fitnessAfter(news, site);
            Collections.shuffle(news, random);

            assertThat(fitnessAfter(news, site)).isEqualTo(first);
            assertThat(site.size() - Collections.frequency(first, Fitness.SERVING))
                    .isBetween(Math.min(1, news.size()), Math.max(1, site.size() / 5));
        }
    }

    private static List<Fitness> fitnessAfter(List<Consumer<SiteHealth>> news, List<Member> site) {
        SiteHealth table = new SiteHealth(site::size);
        news.forEach(each -> each.accept(table));
        return site.stream().map(table::fitnessOf).toList();
    }

    @Test
    void aNodeThatIsJoiningIsSlowUntilItHasJoined() {
        Member node = site(1).getFirst();
        SiteHealth table = new SiteHealth(() -> 5);
        assertThat(table.beginJoining(node)).isTrue();
        assertThat(table.beginJoining(node)).isFalse();
        assertThat(table.fitnessOf(node)).isEqualTo(Fitness.SLOW);
        table.endJoining(node);
        assertThat(table.fitnessOf(node)).isEqualTo(Fitness.SERVING);
    }

    @Test
    void aSiteIsColdWhileMostOfItWarmsUpOrThisNodeAndAnotherDo() {
        List<Member> site = site(6);
        SiteHealth table = new SiteHealth(site::size);
        table.heard(site.get(0), forAnHour().build());
        table.heard(site.get(1), forAnHour().setIsStopping(true).build());
        table.heard(site.get(2), forAnHour().setSlowness(5).build());
        assertThat(site).noneMatch(table::isCold);

        table.heard(site.get(1), forAnHour().build());
        table.heard(site.get(2), forAnHour().build());
        assertThat(site).filteredOn(table::isCold).isEqualTo(site.subList(0, 3));

        table.heard(site.get(3), forAnHour().build());
        assertThat(site).allMatch(table::isCold);

        site.forEach(node -> table.heard(node, AvoidRequest.getDefaultInstance()));
        assertThat(site).noneMatch(table::isCold);
    }

    @Test
    void theLeaderIsAskedLastButIsNoSignOfAColdSiteAndTakesNoVerdictsRoom() {
        List<Member> site = site(5);
        SiteHealth table = new SiteHealth(site::size);
        table.heard(site.get(0), forAnHour().setIsLeading(true).build());
        table.heard(site.get(1), forAnHour().build());
        table.heard(site.get(2), forAnHour().setSlowness(5).build());

        assertThat(site)
                .filteredOn(node -> table.fitnessOf(node) == Fitness.SLOW)
                .isEqualTo(site.subList(0, 3));
        assertThat(site).noneMatch(table::isCold);
    }

    @Test
    void theSilentCountFirstAndThenTheSlowestAndFactsTakeNoRoom() {
        List<Member> site = site(10);
        SiteHealth table = new SiteHealth(site::size);
        table.heard(site.get(0), forAnHour().setSlowness(3).build());
        table.heard(site.get(1), forAnHour().setSlowness(9).build());
        table.beginSilence(site.get(2));
        table.heard(site.get(3), forAnHour().build());
        table.heard(site.get(4), forAnHour().setIsStopping(true).build());

        assertThat(site.stream().limit(5).map(table::fitnessOf))
                .containsExactly(Fitness.SERVING, Fitness.SLOW, Fitness.DOWN, Fitness.SLOW, Fitness.DOWN);

        table.endSilence(site.get(2));
        table.heard(site.get(3), AvoidRequest.getDefaultInstance());
        assertThat(site.stream().limit(4).map(table::fitnessOf))
                .containsExactly(Fitness.SLOW, Fitness.SLOW, Fitness.SERVING, Fitness.SERVING);
    }
}
