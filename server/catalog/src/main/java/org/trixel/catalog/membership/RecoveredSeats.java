package org.trixel.catalog.membership;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The first seats of a recovered catalog. The survivors get all that the {@link SeatPlan} has room for. The plan's other
 * seats stay <i>vacant</i>, in the names of absent nodes, for as long as the survivors are still a majority. Without
 * those, the quorum could lie at one site, and the loss of that site would take acknowledged ingests along. With them,
 * a write needs as many voters as before, or else all that there are. {@link VoterAssignment} fills them as it does
 * any seat whose disk is lost. It only computes.
 */
final class RecoveredSeats {
    /** No disk incarnation has this form. */
    private static final String NO_DISK = "vacant";

    private RecoveredSeats() {}

    /** @param survivors each with a seat that has never voted */
    static List<VoterSeat> choose(Federation federation, SeatPlan plan, Map<Member, VoterSeat> survivors) {
        List<Member> byPreference = federation.members().stream()
                .sorted(Comparator.comparing((Member member) -> !survivors.containsKey(member))
                        .thenComparing(member -> !federation.isActive(member)))
                .toList();
        List<Member> planned = plan.seatsBySite().keySet().stream()
                .flatMap(site -> byPreference.stream()
                        .filter(member -> member.site().equals(site))
                        .limit(plan.seatsAt(site)))
                .toList();
        List<Member> absent = planned.stream()
                .filter(member -> !survivors.containsKey(member))
                .toList();
        // If half are absent, survivors at sites without seats stand in for them.
        Stream<Member> standIns = federation.sites().stream()
                .filter(site -> plan.seatsAt(site) == 0 && 2 * absent.size() >= planned.size())
                .flatMap(site -> federation.membersAt(site).stream()
                        .filter(survivors::containsKey)
                        .limit(Collections.max(plan.seatsBySite().values())))
                .limit(absent.size());
        List<Member> present = Stream.concat(planned.stream().filter(survivors::containsKey), standIns)
                .toList();
        return Stream.concat(
                        present.stream().map(survivors::get),
                        absent.stream()
                                .limit(Math.max(0, Math.min(present.size() - 1, planned.size() - present.size())))
                                .map(member -> new VoterSeat(member.name(), NO_DISK)))
                .toList();
    }

    static boolean isVacant(VoterSeat seat) {
        return seat.disk().equals(NO_DISK);
    }
}
