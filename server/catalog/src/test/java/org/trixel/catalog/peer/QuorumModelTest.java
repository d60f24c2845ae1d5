package org.trixel.catalog.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Checks the argument for {@link QuorumRounds}, and not its code, in random histories of a model of Raft: with elections,
 * overruled entries, joint changes of seats and restored disks. Leaving out any of its rules must give a stale read.
 */
class QuorumModelTest {
    private static final int NODES = 5;
    private static final int HISTORIES = 3000;
    private static final int STEPS = 600;

    enum Flaw {
        NONE,
        REPORTS_ONLY_WHAT_IS_COMMITTED,
        UNPROVEN_DISK_ANSWERS,
        ANSWERS_FOR_ANY_SEATS,
        ANSWERS_HALF_WAY_THROUGH_A_CHANGE,
        EQUAL_TERM_SETTLES
    }

    @Test
    void noReadMissesAChangeThatWasCommittedBeforeIt() {
        int reads = 0;
        for (int seed = 0; seed < HISTORIES; seed++) {
            History history = new History(seed, Flaw.NONE).play();
            assertThat(history.staleReads).as("seed %d", seed).isZero();
            reads += history.reads;
        }
        assertThat(reads).isGreaterThan(HISTORIES);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void eachRuleIsNeeded(Flaw flaw) {
        assertThat(IntStream.range(0, HISTORIES).anyMatch(seed -> new History(seed, flaw).play().staleReads > 0))
                .isTrue();
    }

    /** @param seats as from this entry on. A joint configuration has two sets, the new one last. */
    private record Entry(int term, boolean isChange, List<Set<Integer>> seats) {}

    private record Tail(int term, int index) {}

    private static final class Node {
        static final Comparator<List<Entry>> BY_LOG = Comparator.<List<Entry>>comparingInt(
                        log -> log.getLast().term())
                .thenComparingInt(List::size);

        List<Entry> log;
        List<Entry> floor;
        int term;
        int applied;
        boolean leads;

        Node(Entry first) {
            log = new ArrayList<>(List.of(first));
            floor = List.of(first);
        }

        boolean isProven() {
            return BY_LOG.compare(log, floor) >= 0;
        }

        List<Set<Integer>> seats() {
            return log.getLast().seats();
        }
    }

    private static final class History {
        final Random random;
        final Flaw flaw;
        final List<Node> nodes = new ArrayList<>();
        final Map<Integer, Tail> answers = new HashMap<>();
        List<Entry> committed;
        Set<Integer> asked = Set.of();
        int readerApplied;
        int mustSee;
        int reads;
        int staleReads;

        History(int seed, Flaw flaw) {
            this.flaw = flaw;
            random = new Random(seed * 7919L);
            Entry first = new Entry(0, true, List.of(Set.of(0, 1, 2)));
            committed = List.of(first);
            IntStream.range(0, NODES).forEach(_ -> nodes.add(new Node(first)));
        }

        History play() {
            for (int step = 0; step < STEPS; step++) {
                int one = random.nextInt(NODES);
                int leader = IntStream.range(0, NODES)
                        .map(n -> (n + one) % NODES)
                        .filter(n -> nodes.get(n).leads)
                        .findFirst()
                        .orElse(-1);
                switch (random.nextInt(leader < 0 ? 1 : 40)) {
                    case 0 -> elect(one);
                    case 1 -> restore(nodes.get(one));
                    case 2, 3, 4 ->
                        append(
                                nodes.get(leader),
                                random.nextBoolean(),
                                nodes.get(leader).seats());
                    case 5, 6, 7 -> changeSeats(nodes.get(leader));
                    case 8, 9, 24, 25 -> readerApplied = random.nextInt(readerApplied, committed.size());
                    case 10, 11 -> beginRead();
                    case 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23 -> answer(one);
                    default -> replicate(nodes.get(leader), nodes.get(random.nextInt(NODES)));
                }
                endReadIfSettled();
            }
            return this;
        }

        static boolean isQuorum(List<Set<Integer>> seats, IntPredicate agrees) {
            return seats.stream()
                    .allMatch(set -> 2 * set.stream().filter(agrees::test).count() > set.size());
        }

        void elect(int candidate) {
            Node node = nodes.get(candidate);
            int term = nodes.stream().mapToInt(each -> each.term).max().orElseThrow() + 1;
            Set<Integer> votes = new TreeSet<>(Set.of(candidate));
            IntStream.range(0, NODES)
                    .filter(voter -> random.nextInt(4) > 0
                            && Node.BY_LOG.compare(node.log, nodes.get(voter).log) >= 0
                            && Node.BY_LOG.compare(node.log, nodes.get(voter).floor) >= 0)
                    .forEach(votes::add);
            if (node.isProven() && isQuorum(node.seats(), votes::contains)) {
                votes.stream().map(nodes::get).forEach(voter -> {
                    voter.term = term;
                    voter.leads = false;
                });
                node.leads = true;
                append(node, false, node.seats());
            }
        }

        void restore(Node node) {
            node.floor = node.isProven() ? List.copyOf(node.log) : node.floor;
            node.log = new ArrayList<>(node.log.subList(0, random.nextInt(node.log.size()) + 1));
            node.applied = Math.min(node.applied, node.log.size() - 1);
            node.leads = false;
        }

        void append(Node leader, boolean isChange, List<Set<Integer>> seats) {
            leader.log.add(new Entry(leader.term, isChange, seats));
        }

        /** Only once the last step is committed, in this term. */
        void changeSeats(Node leader) {
            Entry applied = leader.log.get(leader.applied);
            if (applied.term() == leader.term
                    && leader.log.stream()
                            .skip(leader.applied)
                            .allMatch(entry -> entry.seats().equals(applied.seats()))) {
                Set<Integer> next = new TreeSet<>();
                random.ints(0, NODES).distinct().limit(random.nextInt(1, 4)).forEach(next::add);
                List<Set<Integer>> now = leader.seats();
                append(leader, false, now.size() == 1 ? List.of(now.getFirst(), next) : List.of(now.getLast()));
            }
        }

        void replicate(Node leader, Node follower) {
            if (follower.term <= leader.term && !follower.equals(leader)) {
                follower.term = leader.term;
                follower.leads = false;
                follower.log = new ArrayList<>(leader.log);
                follower.applied = Math.max(follower.applied, leader.applied);
                follower.floor = follower.isProven()
                        ? follower.log.subList(0, 1).stream().toList()
                        : follower.floor;
            }
            if (isQuorum(
                    leader.seats(),
                    voter -> nodes.get(voter).term == leader.term
                            && nodes.get(voter).log.equals(leader.log))) {
                leader.applied = leader.log.size() - 1;
                int shared = Math.min(committed.size(), leader.log.size());
                assertThat(leader.log.subList(0, shared))
                        .as("the model's own safety")
                        .isEqualTo(committed.subList(0, shared));
                committed = leader.log.size() > committed.size() ? List.copyOf(leader.log) : committed;
            }
        }

        /** A replica knows only of settled seats. */
        void beginRead() {
            asked = committed.subList(0, readerApplied + 1).reversed().stream()
                    .filter(entry -> entry.seats().size() == 1)
                    .findFirst()
                    .orElseThrow()
                    .seats()
                    .getFirst();
            mustSee = lastChange(committed, committed.size() - 1);
            answers.clear();
        }

        static int lastChange(List<Entry> log, int from) {
            return IntStream.iterate(from, index -> index - 1)
                    .filter(index -> log.get(index).isChange())
                    .findFirst()
                    .orElseThrow();
        }

        void answer(int voter) {
            Node node = nodes.get(voter);
            boolean hasThoseSeats = switch (flaw) {
                case ANSWERS_FOR_ANY_SEATS -> true;
                case ANSWERS_HALF_WAY_THROUGH_A_CHANGE -> node.seats().contains(asked);
                default -> node.seats().equals(List.of(asked));
            };
            if (asked.contains(voter) && hasThoseSeats && (node.isProven() || flaw == Flaw.UNPROVEN_DISK_ANSWERS)) {
                int index = lastChange(
                        node.log, flaw == Flaw.REPORTS_ONLY_WHAT_IS_COMMITTED ? node.applied : node.log.size() - 1);
                answers.putIfAbsent(voter, new Tail(node.log.get(index).term(), index));
            }
        }

        void endReadIfSettled() {
            int term = committed.get(readerApplied).term() + (flaw == Flaw.EQUAL_TERM_SETTLES ? 1 : 0);
            long settled = answers.values().stream()
                    .filter(tail -> readerApplied >= tail.index() || term > tail.term())
                    .count();
            if (2 * settled > asked.size()) {
                reads++;
                staleReads += readerApplied < mustSee ? 1 : 0;
                asked = Set.of();
                answers.clear();
            }
        }
    }
}
