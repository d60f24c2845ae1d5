package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.v1.Testimony.Standing.LOST;
import static org.trixel.catalog.v1.Testimony.Standing.PROVEN;
import static org.trixel.catalog.v1.Testimony.Standing.UNPROVEN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Testimony;
import org.trixel.catalog.v1.VoterState;
import org.trixel.testing.RandomSearch;

class VoterSurveyTest {
    private static final long COMMITTED = 10;

    @Test
    void aFloorHasEveryCommittedEntryWhicheverMinorityIsOldAndWhoeverIsSilent() {
        Random random = RandomSearch.random();
        int floors = 0;
        for (int round = 0; round < 20_000; round++) {
            List<String> nodes = nodes(2 + random.nextInt(14));
            int quorum = nodes.size() / 2 + 1;
            List<String> acknowledged = some(nodes, quorum, random);
            List<String> old = some(acknowledged, random.nextInt(nodes.size() - quorum + 1), random);
            List<String> rebooted = some(nodes, random.nextInt(nodes.size() + 1), random);
            Map<String, Description> answers = new HashMap<>();
            for (String node : some(nodes, 1 + random.nextInt(nodes.size()), random)) {
                Testimony.Standing byMark = old.contains(node) ? LOST : PROVEN;
                long last = acknowledged.contains(node) && !old.contains(node) ? COMMITTED : COMMITTED - 1;
                answers.put(node, answer(rebooted.contains(node) ? UNPROVEN : byMark, last, nodes));
            }

            if (new VoterSurvey(answers).outcome() instanceof VoterSurvey.Floor(VoterState floor, boolean _)) {
                assertThat(floor.getLastIndex()).as("%s", answers).isEqualTo(COMMITTED);
                floors++;
            } else {
                assertThat(answers).hasSizeLessThan(nodes.size());
            }
        }
        assertThat(floors).isGreaterThan(2000);
    }

    @Test
    void aRebootedVoterNeedsEightProvenOnesOfFifteen() {
        List<String> nodes = nodes(15);
        Map<String, Description> answers = new HashMap<>(Map.of("n0", answer(UNPROVEN, 1, nodes)));
        nodes.subList(1, 8).forEach(node -> answers.put(node, answer(PROVEN, 2, nodes)));
        assertThat(new VoterSurvey(answers).outcome())
                .isEqualTo(new VoterSurvey.Awaited(new TreeSet<>(nodes.subList(8, 15))));

        answers.put("n8", answer(PROVEN, 2, nodes).toBuilder().setLeader("n8").build());
        assertThat(new VoterSurvey(answers).outcome()).isInstanceOf(VoterSurvey.Floor.class);
    }

    /**
     * The frozen leader n4 has entry 2, and n0's acknowledgement of it. When it goes on, one more commits that. So n0 must
     * not be ready to elect n2 or n3 without it.
     */
    @Test
    void aSilentSeatIsWaitedForUntilALeaderOfTheNewestTermAnswers() {
        List<String> nodes = nodes(5);
        Map<String, Description> answers = new HashMap<>(Map.of("n0", answer(UNPROVEN, 1, nodes)));
        nodes.subList(1, 4).forEach(node -> answers.put(node, answer(PROVEN, 1, nodes)));
        VoterSurvey.Outcome waits = new VoterSurvey.Awaited(new TreeSet<>(Set.of("n4")));
        assertThat(new VoterSurvey(answers).outcome()).isEqualTo(waits);

        Description.Builder leader = answer(PROVEN, 1, nodes).toBuilder().setLeader("n1");
        leader.getTestimonyBuilder().getStateBuilder().setTerm(0);
        answers.put("n1", leader.build());
        assertThat(new VoterSurvey(answers).outcome()).as("a deposed leader").isEqualTo(waits);

        leader.getTestimonyBuilder().getStateBuilder().setTerm(2);
        answers.put("n1", leader.build());
        assertThat(new VoterSurvey(answers).outcome()).isInstanceOf(VoterSurvey.Floor.class);
    }

    /** It stood for election just before its reboot. The leader cannot hear of that term until it runs Ratis. */
    @Test
    void aRebootedVoterDoesNotWaitForALeaderOfATermThatOnlyItHas() {
        List<String> nodes = nodes(5);
        Description.Builder rebooted = answer(UNPROVEN, 1, nodes).toBuilder();
        rebooted.getTestimonyBuilder().getStateBuilder().setTerm(2);
        Map<String, Description> answers = new HashMap<>(Map.of("n0", rebooted.build()));
        nodes.subList(1, 4)
                .forEach(node -> answers.put(
                        node,
                        answer(PROVEN, 1, nodes).toBuilder().setLeader("n1").build()));

        assertThat(new VoterSurvey(answers).outcome())
                .isInstanceOfSatisfying(
                        VoterSurvey.Floor.class,
                        floor -> assertThat(floor.state().getTerm()).isEqualTo(2));
    }

    @Test
    void theSeatsAreThoseOfTheLongestLog() {
        Map<String, Description> answers = Map.of(
                "n0", answer(UNPROVEN, 1, nodes(3)),
                "n1", answer(PROVEN, 1, nodes(3)),
                "n2", answer(UNPROVEN, 2, nodes(5)));
        assertThat(new VoterSurvey(answers).outcome())
                .isEqualTo(new VoterSurvey.Awaited(new TreeSet<>(Set.of("n3", "n4"))));
    }

    /** n2 is proven, and has seen its own seat go to n3. So its answer says nothing of what n0 has promised since. */
    @Test
    void aLongerLogWithoutASeatStillShowsWhoHasThem() {
        Map<String, Description> answers = Map.of(
                "n0", answer(UNPROVEN, 1, nodes(3)),
                "n1", answer(PROVEN, 1, nodes(3)),
                "n2", answer(PROVEN, 3, List.of("n0", "n1", "n3")));
        assertThat(new VoterSurvey(answers).outcome()).isEqualTo(new VoterSurvey.Awaited(new TreeSet<>(Set.of("n3"))));
    }

    private static Description answer(Testimony.Standing standing, long lastIndex, List<String> nodes) {
        Testimony.Builder testimony = Testimony.newBuilder().setDisk("d").setStanding(standing);
        if (standing != LOST) {
            testimony.getStateBuilder().setTerm(1).setLastTerm(1).setLastIndex(lastIndex);
            nodes.forEach(node -> testimony.getStateBuilder().addSeats(node + "_d"));
        }
        return Description.newBuilder().setDisk("d").setTestimony(testimony).build();
    }

    private static List<String> nodes(int count) {
        return IntStream.range(0, count).mapToObj(number -> "n" + number).toList();
    }

    private static List<String> some(List<String> nodes, int count, Random random) {
        List<String> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }
}
