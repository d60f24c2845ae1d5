package org.trixel.catalog.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The failure domains within sites: says which nodes may be lost together. A rack's name holds at its site only, in
 * whatever case it is written. A node that names none is a rack by itself, so every choice that is made by racks comes
 * out as if there were none until two nodes share one.
 */
public record Racks(Federation federation) {
    private record Rack(String site, String name) {}

    /** The nodes of each rack, all in order of first mention. */
    public List<List<Member>> group(Collection<Member> nodes) {
        return List.copyOf(nodes.stream()
                .collect(Collectors.groupingBy(this::rackOf, LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    /** In how many racks these nodes stand. */
    public int count(Collection<Member> nodes) {
        return (int) nodes.stream().map(this::rackOf).distinct().count();
    }

    /** How many of the others stand in a node's rack. */
    public int beside(Member node, Collection<Member> others) {
        Object rack = rackOf(node);
        return (int) others.stream().filter(other -> rackOf(other).equals(rack)).count();
    }

    /** The members of a node's rack, itself among them. */
    public List<Member> inRackOf(Member node) {
        Object rack = rackOf(node);
        return federation.membersAt(node.site()).stream()
                .filter(other -> rackOf(other).equals(rack))
                .toList();
    }

    /** The candidates in the order in which to add them: next, the first of those whose rack has the fewest so far. */
    public List<Member> inTurns(List<Member> candidates, Collection<Member> present) {
        record Turn(Member node, int number) {}
        List<Turn> turns = new ArrayList<>();
        for (List<Member> rack : group(candidates)) {
            int number = beside(rack.getFirst(), present);
            for (Member node : rack) {
                turns.add(new Turn(node, number++));
            }
        }
        return turns.stream()
                .sorted(Comparator.comparingInt(Turn::number).thenComparingInt(turn -> candidates.indexOf(turn.node())))
                .map(Turn::node)
                .toList();
    }

    private Object rackOf(Member node) {
        String name = federation.settingsOf(node).rack();
        return name.isEmpty() ? node : new Rack(node.site(), name.toLowerCase(Locale.ROOT));
    }
}
