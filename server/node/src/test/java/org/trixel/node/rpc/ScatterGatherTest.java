package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.rpc.FakeNetwork.A1;
import static org.trixel.node.rpc.FakeNetwork.A2;
import static org.trixel.node.rpc.FakeNetwork.B1;
import static org.trixel.node.rpc.FakeNetwork.B2;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.scheduler.Threads;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.testing.RandomSearch;

class ScatterGatherTest {
    private static final List<Integer> ITEMS = IntStream.range(0, 40).boxed().toList();

    private final FakeNetwork network = new FakeNetwork();
    private final List<Integer> used = new CopyOnWriteArrayList<>();
    private final Set<Member> asked = ConcurrentHashMap.newKeySet();
    private final List<String> counted = new CopyOnWriteArrayList<>();
    private boolean isSpread;

    private List<Integer> run(Duration patience, ScatterGather.Task<Integer> task) {
        return run(patience, List::of, task);
    }

    private List<Integer> run(
            Duration patience, Function<Integer, List<Integer>> partsOf, ScatterGather.Task<Integer> task) {

        ScatterGather.Task<Integer> recorded = (node, items, answers) -> {
            asked.add(node);
            task.ask(node, items, answers);
        };
        return new ScatterGather<>(
                        network, replicas(), recorded, new IdleTimeout(patience), () -> counted.add("retried"))
                .whenOvertaken(() -> counted.add("overtaken"))
                .hedgedBy(new StragglerDetector(Duration.ofMinutes(1)))
                .spreadIf(isSpread)
                .dividedBy(partsOf)
                .run(ITEMS);
    }

    private static ReplicaLocator<Integer> replicas() {
        return new ReplicaLocator<>() {
            @Override
            public List<Member> holders(Integer item) {
                return List.of(B1, A1, A2);
            }

            @Override
            public Collection<Member> handoffNodes(Integer item) {
                return List.of(B2);
            }
        };
    }

    private void answer(List<Integer> items, int count, ScatterGather.Answers answers) {
        for (int index = 0; index < count; index++) {
            int item = items.get(index);
            answers.accept(List.of(index), () -> used.add(item));
        }
    }

    private static TrixelException death() {
        return new TrixelException(ErrorCode.NODE_UNREACHABLE, "gone");
    }

    @Test
    @Timeout(60)
    void aSuspectNodeIsNotAwaitedBeyondTheTimeout() {
        network.suspects.addAll(List.of(A1, A2, B1, B2));

        List<Integer> left = run(Duration.ofSeconds(1), (_, _, _) -> InterruptibleWaits.sleep(Duration.ofDays(1)));

        assertThat(left).containsExactlyInAnyOrderElementsOf(ITEMS);
    }

    @Test
    @Timeout(60)
    void aStragglerThatLosesToAHedgeIsToldFromOneThatFails() {
        run(Duration.ZERO, (node, items, answers) -> {
            InterruptibleWaits.sleep(Duration.ofDays(node.equals(A1) ? 1 : 0));
            answer(items, items.size(), answers);
        });
        run(Duration.ZERO, (node, items, answers) -> answer(items, node.equals(A1) ? 3 : items.size(), answers));
        assertThat(counted).containsExactly("overtaken", "retried");
    }

    @Test
    @Timeout(60)
    void whenEveryCallIsLateOnlyAFewAreHedgedAtOnce() {
        AtomicInteger calls = new AtomicInteger();
        int items = 200;

        runAmongManyWhileAllAreSilent(items, calls, () -> Threads.until(() -> calls.get() > items));

        assertThat(calls).hasValueBetween(items + 1, items + 32);
    }

    @Test
    @Timeout(60)
    void aCongestedNodeDoesNotTakeItsNeighboursSilenceForTheirs() {
        AtomicInteger calls = new AtomicInteger();
        network.health.neighboursAreLate(50);

        runAmongManyWhileAllAreSilent(50, calls, () -> Threads.until(() -> calls.get() >= 50));

        assertThat(calls).hasValue(50);
    }

    /** Each item has two holders of its own, and no call ever ends. */
    private void runAmongManyWhileAllAreSilent(int items, AtomicInteger calls, Runnable awaitCalls) {
        network.areAllSilent = true;
        ReplicaLocator<Integer> pairs = new ReplicaLocator<>() {
            @Override
            public List<Member> holders(Integer item) {
                return Stream.of("x", "y")
                        .map(twin -> new Member(twin + item, "a", "localhost", 1, 2))
                        .toList();
            }

            @Override
            public Collection<Member> handoffNodes(Integer item) {
                return List.of();
            }
        };
        ScatterGather.Task<Integer> hangs = (_, _, _) -> {
            calls.incrementAndGet();
            InterruptibleWaits.sleep(Duration.ofDays(1));
        };
        try (TaskGroup merger = new TaskGroup(1)) {
            merger.start(() -> new ScatterGather<>(network, pairs, hangs, new IdleTimeout(Duration.ofDays(1)), () -> {})
                    .hedgedBy(new StragglerDetector(Duration.ofDays(1)))
                    .run(IntStream.range(0, items).boxed().toList()));
            awaitCalls.run();
            InterruptibleWaits.sleep(Duration.ofSeconds(1));
        }
    }

    @Test
    void whatIsSpreadComesHomeWhenTheOtherSiteFails() {
        isSpread = true;
        List<Integer> left = run(Duration.ZERO, (node, items, answers) -> {
            answer(items, node.equals(B1) ? 3 : items.size(), answers);
            if (node.equals(B1)) {
                throw death();
            }
        });
        assertThat(left).isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(asked).containsExactlyInAnyOrder(A1, A2, B1);
    }

    @Test
    void whatTwoNodesLackIsAskedOfTheNextInOneCall() {
        CyclicBarrier bothTwins = new CyclicBarrier(2);
        List<Integer> callSizes = new CopyOnWriteArrayList<>();
        List<Integer> lacking = run(Duration.ZERO, (node, items, answers) -> {
            if (node.equals(B1)) {
                callSizes.add(items.size());
                answer(items, items.size(), answers);
            } else {
                assertThatNoException().isThrownBy(bothTwins::await);
            }
        });
        assertThat(lacking).isEmpty();
        assertThat(callSizes).containsExactly(ITEMS.size());
    }

    @Test
    void workStaysAtThisSiteWhileATwinAnswers() {
        List<Integer> lacking = run(Duration.ZERO, (node, items, answers) -> {
            answer(items, node.equals(A1) ? 3 : items.size(), answers);
            if (node.equals(A1)) {
                throw death();
            }
        });
        assertThat(lacking).isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(asked).containsExactlyInAnyOrder(A1, A2);
    }

    @Test
    void aStuckNodeIsHedgedByItsSitePeerAndItsLateAnswerIsNotCounted() {
        CompletableFuture<Boolean> twinAnswered = new CompletableFuture<>();
        AtomicInteger twinTasks = new AtomicInteger();
        List<Integer> lacking = run(Duration.ZERO, (node, items, answers) -> {
            if (node.equals(A1)) {
                InterruptibleWaits.join(twinAnswered);
                answers.accept(IntStream.range(0, items.size()).boxed().toList(), () -> used.addAll(items));
            } else if (twinTasks.incrementAndGet() == 2) {
                // The hedge answers for a few, so the slow node's answer overlaps and the rest must be asked again.
                answer(items, 3, answers);
                twinAnswered.complete(true);
            } else {
                answer(items, items.size(), answers);
            }
        });
        assertThat(lacking).isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(asked).containsExactlyInAnyOrder(A1, A2);
    }

    @Test
    void aNodeThatNeverAnswersIsLeftBehind() {
        assertThat(run(Duration.ZERO, (node, items, answers) -> {
                    InterruptibleWaits.sleep(node.equals(A1) ? Duration.ofDays(1) : Duration.ZERO);
                    answer(items, items.size(), answers);
                }))
                .isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
    }

    @Test
    @Timeout(60)
    void aSmallJobLeavesAFrozenHolderBeforeItIsLateAndHasItPinged() {
        ScatterGather.Task<Integer> task = (node, items, answers) -> {
            asked.add(node);
            InterruptibleWaits.sleep(Duration.ofDays(node.equals(A1) ? 1 : 0));
            answer(items, items.size(), answers);
        };
        Stopwatch waited = new Stopwatch();

        List<Integer> left = new ScatterGather<>(network, replicas(), task, new IdleTimeout(Duration.ZERO), () -> {})
                .hedgedBy(new StragglerDetector(Duration.ZERO, /* areBrief= */ true, () -> false))
                .run(ITEMS);

        assertThat(waited.elapsed()).isLessThan(Duration.ofSeconds(3));
        assertThat(left).isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(asked).containsOnly(A1, A2);
        assertThat(network.doubted).contains(A1);
    }

    @Test
    void aSlowHolderIsAskedLastAtItsSiteButBeforeAnyOtherSite() {
        network.fitness.put(A1, Fitness.SLOW);
        assertThat(run(Duration.ZERO, (_, items, answers) -> answer(items, items.size(), answers)))
                .isEmpty();
        assertThat(asked).containsOnly(A2);

        asked.clear();
        network.suspects.add(A2);
        assertThat(run(Duration.ZERO, (_, items, answers) -> answer(items, items.size(), answers)))
                .isEmpty();
        assertThat(asked).containsOnly(A1);
    }

    @Test
    @Timeout(60)
    void theTimerHedgesOnlyWithinItsBudgetButANodeThatIsDownIsAlwaysLeft() {
        OutstandingRequests requests = new OutstandingRequests();
        requests.hedged(100);
        ScatterGather.Task<Integer> task = (node, items, answers) -> {
            if (node.equals(A1)) {
                Threads.until(() -> network.doubted.contains(A1));
                InterruptibleWaits.sleep(Duration.ofMillis(200));
                counted.add(used.size() + " before the verdict");
                network.fitness.put(A1, Fitness.DOWN);
                InterruptibleWaits.sleep(Duration.ofDays(1));
            }
            answer(items, items.size(), answers);
        };

        List<Integer> left = new ScatterGather<>(network, replicas(), task, new IdleTimeout(Duration.ZERO), () -> {})
                .hedgedBy(new StragglerDetector(Duration.ZERO, /* areBrief= */ true, () -> false))
                .balancedBy(requests, item -> item)
                .run(ITEMS);

        assertThat(left).isEmpty();
        assertThat(counted).containsExactly("20 before the verdict");
    }

    @Test
    void aStarvedNodeWaitsLongerBeforeItHasWorkDoneTwice() {
        for (int sample = 0; sample < 200; sample++) {
            network.health.timerWasLate(Duration.ofMillis(10));
        }
        Stopwatch waited = new Stopwatch();
        run(Duration.ZERO, (node, items, answers) -> {
            InterruptibleWaits.sleep(node.equals(A1) ? Duration.ofDays(1) : Duration.ZERO);
            answer(items, items.size(), answers);
        });
        assertThat(waited.elapsed()).isGreaterThan(Duration.ofSeconds(6));
    }

    @Test
    @Timeout(60)
    void aHolderThatWasBusyIsAskedAgainWhileAStragglerHasItsItems() {
        network.suspects.addAll(List.of(B1, B2));
        AtomicInteger twinTasks = new AtomicInteger();

        List<Integer> left = run(Duration.ofMinutes(1), (node, items, answers) -> {
            InterruptibleWaits.sleep(node.equals(A1) ? Duration.ofDays(1) : Duration.ZERO);
            if (twinTasks.incrementAndGet() == 2) {
                throw new TrixelException(ErrorCode.OVERLOADED, "busy");
            }
            answer(items, items.size(), answers);
        });

        assertThat(left).isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
    }

    @Test
    void aHandoffNodeIsTheLastResort() {
        network.suspects.add(A2);
        assertThat(run(
                        Duration.ZERO,
                        (node, items, answers) -> answer(items, node.equals(B2) ? items.size() : 0, answers)))
                .isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(asked).containsExactlyInAnyOrder(A1, B1, B2);
    }

    @Test
    void aWrongSuspicionCostsNoAnswer() {
        network.suspects.addAll(List.of(A1, A2, B1, B2));
        assertThat(run(Duration.ofMinutes(1), (_, items, answers) -> answer(items, items.size(), answers)))
                .isEmpty();
    }

    @Test
    void whatNoNodeHasIsReturnedRatherThanTakenForEmpty() {
        List<Integer> lacking = run(Duration.ofMillis(400), (_, items, answers) -> {
            for (int index = 0; index < items.size(); index++) {
                if (items.get(index) != 7) {
                    answers.accept(List.of(index), () -> {});
                }
            }
        });
        assertThat(lacking).containsExactly(7);
    }

    @Test
    void anAnswerThatOverlapsAnEarlierOneIsRejectedWhole() {
        run(Duration.ZERO, (node, items, answers) -> {
            answer(items, node.equals(A1) ? 1 : items.size(), answers);
            if (node.equals(A1)) {
                answers.accept(List.of(0, 1), () -> used.addAll(items.subList(0, 2)));
            }
        });
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
    }

    @Test
    void aHalfUsedAnswerIsNeverAskedForAgainEvenIfItsTaskReportsAnotherFailure() {
        assertThatThrownBy(() -> run(Duration.ZERO, (node, items, answers) -> {
                    if (!node.equals(A1)) {
                        answer(items, items.size(), answers);
                        return;
                    }
                    try {
                        answers.accept(List.of(0), () -> {
                            used.add(items.getFirst());
                            throw new TrixelException(ErrorCode.CANCELLED, "half way");
                        });
                    } catch (TrixelException _) {
                        throw death();
                    }
                }))
                .hasMessage("half way");
        assertThat(used).doesNotHaveDuplicates();
    }

    @Test
    void anAnswerIsUsedWholeEvenIfItsTaskInterruptsTheThreadThatBroughtIt() {
        List<Integer> lacking = run(Duration.ZERO, (node, items, answers) -> {
            if (!node.equals(A1)) {
                answer(items, items.size(), answers);
                return;
            }
            TaskGroup.forEach(List.of(0), index -> {
                Thread lane = Thread.currentThread();
                answers.accept(List.of(index), () -> {
                    lane.interrupt();
                    TrixelException.throwIfInterrupted();
                    used.add(items.get(index));
                });
            });
            throw death();
        });
        assertThat(lacking).isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
    }

    @Test
    void anItemThatWasSplitWhileItWasAskedForCountsWholeOrInItsPartsButNotBoth() {
        AtomicBoolean isSplit = new AtomicBoolean();
        Function<Integer, List<Integer>> halves = item -> List.of(100 + item, 200 + item);
        List<Integer> lacking = run(
                Duration.ZERO,
                item -> isSplit.get() && ITEMS.contains(item) ? halves.apply(item) : List.of(item),
                (_, items, answers) -> {
                    answer(items, ITEMS.containsAll(items) ? 3 : items.size(), answers);
                    isSplit.set(true);
                });
        assertThat(lacking).isEmpty();
        assertThat(used).filteredOn(ITEMS::contains).hasSize(6);
        assertThat(used.stream().flatMap(item -> ITEMS.contains(item) ? halves.apply(item).stream() : Stream.of(item)))
                .containsExactlyInAnyOrderElementsOf(
                        ITEMS.stream().map(halves).flatMap(List::stream).toList());
        assertThat(asked).containsOnly(A1, A2);
    }

    @Test
    void randomDeathsNeverCountAnItemTwice() {
        for (int seed : RandomSearch.seeds(200).toArray()) {
            used.clear();
            Random random = new Random(seed);
            List<Integer> lacking = run(Duration.ZERO, (_, items, answers) -> {
                answer(items, random.nextInt(items.size() + 1), answers);
                throw death();
            });
            used.addAll(lacking);
            assertThat(used).as("seed %s", seed).containsExactlyInAnyOrderElementsOf(ITEMS);
        }
    }

    @Test
    @Timeout(120)
    void aHolderThatIsUpButNeverAnswersIsOvertakenWithinItsSite() {
        ScatterGather.Task<Integer> task = (node, items, answers) -> {
            asked.add(node);
            InterruptibleWaits.sleep(Duration.ofDays(node.equals(A1) ? 1 : 0));
            answer(items, items.size(), answers);
        };

        List<Integer> left = new ScatterGather<>(network, replicas(), task, new IdleTimeout(Duration.ZERO), () -> {})
                .hedgedWithinSite()
                .run(ITEMS);

        assertThat(left).isEmpty();
        assertThat(used).containsExactlyInAnyOrderElementsOf(ITEMS);
        assertThat(asked).containsOnly(A1, A2);
    }
}
