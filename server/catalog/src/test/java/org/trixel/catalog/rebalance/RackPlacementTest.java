package org.trixel.catalog.rebalance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.TileMap;
import org.trixel.mesh.Trixel;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.testing.RandomSearch;

/** A layout has a word for each site, and in it a letter for each node's rack, or a dot for none. */
class RackPlacementTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "xy xy xy",
                "xyxyx xyzxy xyzwx",
                "xxxxy xx... xxxxx",
                "xxxxxxxxxxyyyyyzzzzz xxxyyy xyzxyzx",
                "xxyy",
                "xxxxxy",
                "xxxxyz",
                "xxyyzz xxy"
            })
    void aNewFederationHasItsCopiesApartAndNothingToMove(String layout) {
        Growing founded = new Growing(federation(layout));
        assertApart(founded);
        assertThat(founded.nextRound()).isEmpty();
        assertShares(founded, 2);
    }

    /** The digests of layouts without racks are those of release 0.3.0. Stored data is found by these tables. */
    @ParameterizedTest
    @CsvSource({
        "..... ..... ....., f8727734ad41",
        "vwxyz xxxxx ....., f8727734ad41",
        "...., 9b4d6f421266",
        "xyxyx xyzxy xxxxy., 95be77db5121",
        "xxxyy, 3eaab04b0c12"
    })
    void theFirstPlacementNeverChanges(String layout, String digest) {
        assertThat(digestOf(new Growing(federation(layout)))).isEqualTo(digest);
    }

    @Test
    void withoutRacksSlotsMoveJustAsTheyDidBeforeThereWereAny() {
        Growing changing = new Growing(5, 6, 7);
        changing.maxArriving = 512;
        changing.join("a", 2, 1.5).drain("b2").setAbsent("c1", true).settle();
        assertThat(digestOf(changing.join("d", 3, 1).settle())).isEqualTo("978a04ae9c09");
    }

    @Test
    void manyNodesShareTheRepairOfOneAndAllAreAskedFirstAlike() {
        Growing founded = new Growing(federation("xxxxyyyyzzzz xxxxxxyy xy"));
        assertThat(founded.sharedSlotsOf("a1")).hasSize(8).allMatch(shared -> shared > 70 && shared < 100);
        Map<Member, Long> firsts = founded.table()
                .map(holders -> holders.get(2))
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
        assertThat(firsts.values()).hasSize(8).allMatch(count -> Math.abs(count - TileMap.SLOTS / 8) <= 2);
    }

    @Test
    void aRackThatIsMostOfItsSiteHoldsOnlyHalfOfTheCopies() {
        Map<String, Integer> loads = new Growing(federation("xxxxy xxxyy xxyyz")).loads();
        assertThat(loads).containsEntry("a1", TileMap.SLOTS / 4).containsEntry("a5", TileMap.SLOTS);
        assertThat(loads).containsEntry("b4", TileMap.SLOTS / 2);
        assertThat(loads.get("c5")).isCloseTo(2 * TileMap.SLOTS / 5, withinPercentage(1));
    }

    /** Of the 66 pairs of nodes, so many share a rack, or lack the one that must have every slot. */
    @ParameterizedTest
    @CsvSource({"xxxxyyyyzzzz, 18", "xxxxxxyyyyyy, 30", "xxxxxxyyyzzz, 30"})
    void namingRacksLaterMovesLittleMoreThanItMust(String site, int pairs) {
        Growing named = new Growing(12, 5, 5);
        named.map = named.map.withFederation(federation(site + " ..... ....."));
        long crowded = named.table().filter(holders -> !isApart(named, holders)).count();
        assertThat(named.copiesToMake()).isEqualTo(crowded);

        assertApart(named.settle());
        assertThat(named.copies).isCloseTo(TileMap.SLOTS * pairs / 66, withinPercentage(5));
        assertThat(named.copiesAcrossSites).isZero();
        assertShares(named, 2);
    }

    @Test
    void aLostRackIsMadeUpForInTheLastOneAndGetsItsCopiesBack() {
        Growing healed = new Growing(federation("xxxyyy xyxyx xyxyx"));
        List<Member> rack = healed.federation().membersAt("a").subList(0, 3);
        healed.isAble = node -> !rack.contains(node);
        // The others are not marked yet, so the site seems to have two racks still.
        healed.change(rack.getFirst(), old -> old.withAbsent(true)).settle();
        assertThat(healed.loads()).containsEntry("a1", 0);
        rack.forEach(node -> healed.change(node, old -> old.withAbsent(true)));
        assertThat(healed.settle().table())
                .allMatch(holders -> holders.size() == 6 && holders.stream().allMatch(healed.isAble));

        healed.isAble = _ -> true;
        rack.forEach(node -> healed.change(node, old -> old.withAbsent(false)));
        assertApart(healed.settle());
        assertShares(healed, 2);
    }

    @Test
    void aDrainWaitsRatherThanPutTwoCopiesInOneRack() {
        Growing shrinking = new Growing(federation("xxyyyy xyxyx xyxyx"));
        shrinking.isAble = node -> !node.name().equals("a2");
        shrinking.change(shrinking.federation().member("a1"), old -> old.withDraining(true));
        assertThat(shrinking.settle().loads()).containsEntry("a2", TileMap.SLOTS / 2);
        assertApart(shrinking);

        shrinking.isAble = node -> !List.of("a2", "b1").contains(node.name());
        shrinking.change(shrinking.federation().member("b1"), old -> old.withAbsent(true));
        assertThat(shrinking.settle().loads())
                .as("healing does not wait for it")
                .containsEntry("b1", 0);

        shrinking.isAble = _ -> true;
        assertThat(shrinking.settle().loads().get("a2")).isEqualTo(TileMap.SLOTS);
    }

    /** Nothing marks a draining node as absent. */
    @Test
    void theDrainOfADeadNodeWaitsForNoRack() {
        Growing shrinking = new Growing(federation("xxyyyy xyxyx xyxyx"));
        shrinking.isAble = node -> !List.of("a1", "a2").contains(node.name());
        shrinking.change(shrinking.federation().member("a1"), old -> old.withDraining(true));
        assertThat(shrinking.settle().table())
                .noneMatch(holders -> holders.contains(shrinking.federation().member("a1")));
    }

    @Test
    void aDrainDoesNotWaitToPartCopiesThatShareARackAlready() {
        Growing shrinking = new Growing(federation("xxxxxx xyxyx xyxyx"));
        // A new node without a rack is due a whole copy, and so is soon full.
        shrinking.join("a", 1, 1).isAble = node -> !node.name().equals("a7");
        shrinking.change(shrinking.federation().member("a1"), old -> old.withDraining(true));
        assertThat(shrinking.settle().table())
                .noneMatch(holders -> holders.contains(shrinking.federation().member("a1")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"xxxxyy", "xxxyyy", "xxxxxyyy"})
    void aDrainAtALoneSiteOfTwoRacksNeverPutsAllCopiesInOne(String layout) {
        Growing shrinking = new Growing(federation(layout));
        shrinking.change(shrinking.federation().members().getLast(), old -> old.withDraining(true));
        for (var moves = shrinking.nextRound(); !moves.isEmpty(); moves = shrinking.nextRound()) {
            assertThat(moves.values()).allMatch(next -> isApart(shrinking, next));
            shrinking.map = shrinking.map.withHolders(moves);
        }
    }

    @Test
    void lostCopiesAreRestoredBeforeOthersAreParted() {
        Growing named = new Growing(6, 5, 5);
        named.map = named.map.withFederation(federation("xxyyzz ..... ....."));
        Member lost = named.federation().member("a1");
        named.change(lost, old -> old.withAbsent(true)).maxArriving = 4;
        assertThat(named.nextRound().keySet())
                .isNotEmpty()
                .allMatch(slot -> named.map.holdersOfSlot(slot).contains(lost));
    }

    @Test
    void aHandoffNodeIsInAnotherRackThanTheCopyThatIsLeft() {
        TileMap map = TileMap.of(federation("xxxyyy xy xy"));
        for (int id = 8; id < 16; id++) {
            Tile tile = new Tile(new Trixel(id), new TimeRange(0, 1));
            List<Member> able = new ArrayList<>(map.candidates(tile, "a"));
            assertThat(map.takers(tile, able, Set.of(), 2)).isEqualTo(able.subList(0, 2));
            Member down = able.removeFirst();
            Member left = able.getFirst();
            assertThat(map.takers(tile, able, Set.of(), 2))
                    .extracting(node -> rackOf(map.federation(), node))
                    .containsExactly(rackOf(map.federation(), left), rackOf(map.federation(), down));
            able.removeIf(node ->
                    node.equals(left) || !rackOf(map.federation(), node).equals(rackOf(map.federation(), left)));
            assertThat(map.takers(tile, able, Set.of(left), 1)).containsExactly(able.getFirst());
        }
    }

    @Test
    void theFirstVotersComeFromTheRacksInTurn() {
        assertThat(InitialVoters.of(federation("xxxxyyyzz ...... xxxxxxy")))
                .extracting(Member::name)
                .containsExactly(
                        "a1", "a5", "a8", "a2", "a6", "b1", "b2", "b3", "b4", "b5", "c1", "c7", "c2", "c3", "c4");
    }

    @Test
    void afterAnyHistoryCopiesAreApartAndNoMoveOnTheWayPutsThemTogether() {
        Random random = RandomSearch.random();
        for (int history = 0; history < RandomSearch.tries(3); history++) {
            String layout = Stream.generate(() -> drawRacks(random, random.nextInt(2, 9)))
                    .limit(random.nextInt(1, 5))
                    .collect(Collectors.joining(" "));
            Growing changing = new Growing(federation(layout));
            changing.maxArriving = 512;
            assertApart(changing);
            for (int change = 0; change < 4; change++) {
                TileMap before = changing.map;
                changeAtRandom(changing, random);
                if (!changing.seats.canBeKeptBy(changing.federation())) {
                    changing.map = before;
                }
                changing.nextRound()
                        .forEach((slot, next) -> assertThat(isApart(changing, next)
                                        || !isApart(changing, changing.map.holdersOfSlot(slot))
                                        || !changing.map.holdersOfSlot(slot).stream()
                                                .allMatch(keepsSlots(changing.federation())))
                                .as("%s: slot %d to %s", changing.federation(), slot, next)
                                .isTrue());
                assertApart(changing.settle());
                assertThat(changing.table().flatMap(List::stream)).allMatch(changing.federation()::isActive);
                assertThat(changing.copiesToMake()).isZero();
                assertShares(changing, 5);
            }
        }
    }

    private static void changeAtRandom(Growing changing, Random random) {
        List<Member> nodes = changing.federation().active();
        Member node = nodes.get(random.nextInt(nodes.size()));
        String rack = drawRacks(random, 1).replace(".", "");
        String site = String.valueOf((char) ('a' + random.nextInt(4)));
        switch (random.nextInt(5)) {
            case 0 ->
                changing.join(site, 1, 1).change(changing.federation().members().getLast(), old -> old.withRack(rack));
            case 1 -> changing.change(node, old -> old.withWeight(random.nextDouble(0.2, 4)));
            case 2 -> changing.change(node, old -> old.withRack(rack));
            case 3 -> changing.change(node, old -> old.withAbsent(!old.absent()));
            default -> changing.change(node, old -> old.withDraining(true));
        }
    }

    private static String drawRacks(Random random, int nodes) {
        String racks = "xxy.z".substring(0, random.nextInt(3, 6));
        return random.ints(nodes, 0, racks.length())
                .mapToObj(index -> racks.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private static Federation federation(String layout) {
        Federation plain = Samples.federation(
                Stream.of(layout.split(" ")).mapToInt(String::length).toArray());
        String letters = layout.replace(" ", "");
        Map<String, String> racks = new HashMap<>();
        IntStream.range(0, letters.length())
                .forEach(index -> racks.put(
                        plain.members().get(index).name(),
                        letters.substring(index, index + 1).replace(".", "")));
        return plain.withRacks(racks);
    }

    private static String rackOf(Federation federation, Member node) {
        String rack = federation.settingsOf(node).rack();
        return rack.isEmpty() ? node.name() : rack;
    }

    private static Predicate<Member> keepsSlots(Federation federation) {
        return node -> federation.isActive(node) && !federation.isAbsent(node);
    }

    private static boolean isApart(Growing state, List<Member> holders) {
        Federation federation = state.federation();
        return federation.sites().stream().allMatch(site -> {
            List<String> here = holders.stream()
                    .filter(node ->
                            node.site().equals(site) && keepsSlots(federation).test(node))
                    .map(node -> rackOf(federation, node))
                    .toList();
            long racks = federation.membersAt(site).stream()
                    .filter(keepsSlots(federation))
                    .map(node -> rackOf(federation, node))
                    .distinct()
                    .count();
            return Set.copyOf(here).size() == Math.min(here.size(), racks);
        });
    }

    private static void assertApart(Growing state) {
        assertThat(state.table().distinct()).as("%s", state.federation()).allMatch(holders -> isApart(state, holders));
    }

    private static void assertShares(Growing state, int percent) {
        TargetShares shares = new TargetShares(state.map, state.format);
        Map<String, Integer> loads = state.loads();
        for (Member node : state.federation().active()) {
            int ofSite = state.federation().membersAt(node.site()).stream()
                    .mapToInt(other -> loads.getOrDefault(other.name(), 0))
                    .sum();
            assertThat((double) loads.getOrDefault(node.name(), 0))
                    .as("%s of %s: %s", node, state.federation(), loads)
                    .isLessThanOrEqualTo(shares.of(node) * ofSite * (100 + percent) / 100 + 2);
        }
    }

    private static String digestOf(Growing state) {
        return Hashing.sha256()
                .hashString(state.table().toList().toString(), StandardCharsets.UTF_8)
                .toString()
                .substring(0, 12);
    }
}
