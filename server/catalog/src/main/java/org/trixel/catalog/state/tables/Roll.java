package org.trixel.catalog.state.tables;

import java.util.Map;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.Voters;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.MemberRecord;
import org.trixel.catalog.v1.RollRecord;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.Standing;
import org.trixel.model.tile.Tiling;

/**
 * Who the members are, and the seat plan that is in force.
 *
 * @param index of the entry that changed it last; 0 if none has
 */
public record Roll(long index, Federation federation, SeatPlan seats) {
    public static Roll load(Store store, Federation founders) {
        return store.get(Table.ROLL.key, RollRecord.parser())
                .map(record -> decode(record, founders.tiling()))
                .orElseGet(() -> new Roll(0, founders, SeatPlan.of(Voters.of(founders))));
    }

    public static void save(Transition transition, Federation federation, SeatPlan seats) {
        RollRecord.Builder record =
                RollRecord.newBuilder().setIndex(transition.head().getIndex()).putAllSeatsBySite(seats.seatsBySite());
        federation.members().forEach(member -> record.addMembers(encode(member, federation.standing(member))));
        federation.gone().forEach(member -> record.addGone(encode(member, Standing.DEFAULT)));
        transition.changes().put(Table.ROLL.key, record.build());
    }

    public static MemberRecord encode(Member member, Standing standing) {
        return MemberRecord.newBuilder()
                .setName(member.name())
                .setSite(member.site())
                .setHost(member.host())
                .setPort(member.port())
                .setRaftPort(member.raftPort())
                .setWeight(standing.weight())
                .setDraining(standing.draining())
                .build();
    }

    public static Member memberOf(MemberRecord record) {
        return new Member(record.getName(), record.getSite(), record.getHost(), record.getPort(), record.getRaftPort());
    }

    public static Standing standingOf(MemberRecord record) {
        return new Standing(record.getWeight(), record.getDraining());
    }

    private static Roll decode(RollRecord record, Tiling tiling) {
        Map<String, Standing> standings = record.getMembersList().stream()
                .filter(member -> !standingOf(member).equals(Standing.DEFAULT))
                .collect(Collectors.toUnmodifiableMap(MemberRecord::getName, Roll::standingOf));
        Federation federation = new Federation(
                record.getMembersList().stream().map(Roll::memberOf).toList(),
                tiling,
                standings,
                record.getGoneList().stream().map(Roll::memberOf).toList());
        return new Roll(record.getIndex(), federation, new SeatPlan(record.getSeatsBySiteMap()));
    }
}
