package org.trixel.node.repair;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.net.Replicas;

/** Where a missing piece may be had: from its tile's holders, or cut from a larger tile that is still being split. */
record Sources(TileMap map) implements Replicas<Duties.Duty> {
    @Override
    public List<Member> holders(Duties.Duty duty) {
        Tile tile = duty.key().tile();
        Tile whole =
                map.isLeaf(tile) ? tile : map.lineage(tile).stream().findFirst().orElse(tile);
        // When a slot moves to another site, the second holder there copies from the first.
        return Stream.concat(
                        map.holders(whole).stream(), map.moves().getOrDefault(map.slotOf(tile), List.of()).stream())
                .distinct()
                .toList();
    }

    @Override
    public Collection<Member> standIns(Duties.Duty duty) {
        return duty.batch().standIns(duty.key().tile());
    }
}
