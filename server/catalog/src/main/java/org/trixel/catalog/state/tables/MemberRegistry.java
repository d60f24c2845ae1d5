package org.trixel.catalog.state.tables;

import java.util.Map;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.MemberRecord;
import org.trixel.catalog.v1.MemberRegistryRecord;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.tile.Tiling;

/**
 * The federation's membership as the catalog records it: the nodes with their settings, the nodes that have left, and
 * the seat plan that is in force. It is stored as one row, which is absent until the first change to the initial
 * members. {@code MemberCommands} changes it. Immutable.
 *
 * @param index the index of the log entry that changed it last; 0 if none has
 */
public record MemberRegistry(long index, Federation federation, SeatPlan seats) {

    /** The plan that the members allow. A federation keeps the seats of its founding until its members change. */
    public SeatPlan nextSeats(int format) {
        return Feature.EARLY_COPY_RULE.isIn(format) && index > 0 ? seats.strongest(federation) : seats.next(federation);
    }

    public static MemberRegistry load(KeyValueStore store, Federation initialMembers) {
        return store.get(CatalogTable.MEMBERS.key, MemberRegistryRecord.parser())
                .map(record -> decode(record, initialMembers.tilings().base()))
                .orElseGet(() -> new MemberRegistry(0, initialMembers, SeatPlan.of(InitialVoters.of(initialMembers))));
    }

    public static void save(StateTransition transition, Federation federation, SeatPlan seats) {
        MemberRegistryRecord.Builder record = MemberRegistryRecord.newBuilder()
                .setIndex(transition.head().getIndex())
                .putAllSeatsBySite(seats.seatsBySite());
        federation.members().forEach(member -> record.addMembers(encode(member, federation.settingsOf(member))));
        federation.formerMembers().forEach(member -> record.addGone(encode(member, MemberSettings.DEFAULT)));
        transition.pendingWrites().put(CatalogTable.MEMBERS.key, record.build());
        transition.noteNodesChanged();
    }

    public static MemberRecord encode(Member member, MemberSettings memberSettings) {
        return MemberRecord.newBuilder()
                .setName(member.name())
                .setSite(member.site())
                .setHost(member.host())
                .setPort(member.port())
                .setRaftPort(member.raftPort())
                .setWeight(memberSettings.weight())
                .setDraining(memberSettings.draining())
                .setAbsent(memberSettings.absent())
                .setRack(memberSettings.rack())
                .build();
    }

    public static Member memberOf(MemberRecord record) {
        return new Member(record.getName(), record.getSite(), record.getHost(), record.getPort(), record.getRaftPort());
    }

    public static MemberSettings settingsOf(MemberRecord record) {
        return new MemberSettings(record.getWeight(), record.getDraining(), record.getAbsent(), record.getRack());
    }

    public static MemberRegistry decode(MemberRegistryRecord record, Tiling tiling) {
        Map<String, MemberSettings> settings = record.getMembersList().stream()
                .filter(member -> !settingsOf(member).equals(MemberSettings.DEFAULT))
                .collect(Collectors.toUnmodifiableMap(MemberRecord::getName, MemberRegistry::settingsOf));
        Federation federation = new Federation(
                record.getMembersList().stream().map(MemberRegistry::memberOf).toList(),
                tiling,
                settings,
                record.getGoneList().stream().map(MemberRegistry::memberOf).toList());
        return new MemberRegistry(record.getIndex(), federation, new SeatPlan(record.getSeatsBySiteMap()));
    }
}
