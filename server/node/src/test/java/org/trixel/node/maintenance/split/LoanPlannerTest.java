package org.trixel.node.maintenance.split;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.v1.NodeLoadReport;

class LoanPlannerTest {
    private static final Duration FLOOR = Duration.ofSeconds(20);
    private static final Tile HOT = Surveys.tile(130);

    private final TileMap map = new Surveys(1, 0, 0, 0).map;
    private final List<Member> nodes = map.federation().members();
    private final Map<Member, Map<Tile, Double>> lendable = new HashMap<>();
    private final LoanBook book = new LoanBook(map::federation);

    @Test
    void anEvenSiteLendsNothingHoweverBusy() {
        for (long trixel = 128; trixel < 256; trixel++) {
            scanned(map.holders(Surveys.tile(trixel)).getFirst(), Surveys.tile(trixel), 1e6);
        }

        assertThat(plan(0, List.of())).isEmpty();
    }

    @Test
    void aSurplusUnderTheFloorLendsNothing() {
        scanned(map.holders(HOT).getFirst(), HOT, 40);

        assertThat(plan(0, List.of())).isEmpty();
    }

    @Test
    void aHotLeafGoesToEveryNodeButTheSpared() {
        scanned(map.holders(HOT).getFirst(), HOT, 1000);
        Member spared =
                nodes.stream().filter(node -> !map.holds(node, HOT)).findFirst().orElseThrow();

        List<Loan> loans = requireNonNull(plan(10, List.of(spared)).get(HOT));

        assertThat(loans.stream().flatMap(loan -> loan.nodes().stream()).distinct())
                .hasSize(nodes.size() - 1)
                .doesNotContain(spared);
    }

    @Test
    void loansLastWhileTheyKeepTheSiteEven() {
        scanned(map.holders(HOT).getFirst(), HOT, 1000);
        Map<Tile, List<Loan>> first = plan(10, List.of());
        lendable.clear();
        List<Loan> loans = requireNonNull(first.get(HOT));
        loans.forEach(loan -> scanned(loan.nodes().getFirst(), loan.slice(), 1000.0 / loans.size()));

        assertThat(plan(10, List.of())).isEqualTo(first);
    }

    @Test
    void oneHotMomentIsCopiedToSeveralNodes() {
        Tile moment = TileSplit.childrenOf(HOT, 0, 256).get(17);
        scanned(nodes.getFirst(), moment, 1000);

        List<Loan> loans = requireNonNull(plan(10, List.of()).get(HOT));

        assertThat(loans)
                .filteredOn(loan -> loan.slice().equals(moment))
                .singleElement()
                .satisfies(loan -> assertThat(loan.nodes()).containsAll(nodes));
    }

    @Test
    void anyPlanDividesItsLeavesExactlyAndReachesTheBookUnchanged() {
        SplittableRandom random = new SplittableRandom(7);
        for (int trial = 0; trial < 50; trial++) {
            lendable.clear();
            scanned(nodes.getFirst(), HOT, 10_000);
            for (int scan = 0; scan < 20; scan++) {
                List<Tile> slices =
                        TileSplit.childrenOf(Surveys.tile(random.nextInt(128, 133)), 0, 2 << random.nextInt(6));
                scanned(
                        nodes.get(random.nextInt(nodes.size())),
                        slices.get(random.nextInt(slices.size())),
                        Math.exp(random.nextDouble(7)));
            }
            Map<Tile, List<Loan>> loans = plan(1, List.of());

            book.take(LoanBook.encode(loans, Duration.ofDays(1)));

            assertThat(book.current()).isNotEmpty().isEqualTo(loans);
        }
    }

    @Test
    void theBookRefusesSlicesWithAGapOrAnOverlap() {
        List<Tile> quarters = TileSplit.childrenOf(HOT, 0, 4);
        for (List<Tile> slices : List.of(
                quarters.subList(0, 3),
                quarters.subList(1, 4),
                List.of(quarters.getFirst(), HOT),
                List.of(Surveys.tile(131)))) {
            var request = LoanBook.encode(
                    Map.of(
                            HOT,
                            slices.stream().map(slice -> new Loan(slice, nodes)).toList()),
                    Duration.ofDays(1));

            assertThatThrownBy(() -> book.take(request)).isInstanceOf(IllegalArgumentException.class);
        }
        assertThat(book.current()).isEmpty();
    }

    @Test
    void loansLapse() {
        book.take(LoanBook.encode(Map.of(HOT, List.of(new Loan(HOT, nodes))), Duration.ZERO));

        assertThat(book.current()).isEmpty();
    }

    private void scanned(Member node, Tile tile, double work) {
        lendable.computeIfAbsent(node, _ -> new HashMap<>()).merge(tile, work, Double::sum);
    }

    private Map<Tile, List<Loan>> plan(double otherWorkANode, List<Member> spared) {
        Map<Member, NodeLoadReport> reports = new LinkedHashMap<>();
        for (Member node : nodes) {
            Map<Tile, Double> its = lendable.getOrDefault(node, Map.of());
            reports.put(
                    node,
                    NodeLoadReport.newBuilder()
                            .setWork(its.values().stream().reduce(otherWorkANode, Double::sum))
                            .addAllLendable(TileLoadReporter.busiestOf(its))
                            .build());
        }
        return LoanPlanner.plan(reports, map, spared, FLOOR);
    }
}
