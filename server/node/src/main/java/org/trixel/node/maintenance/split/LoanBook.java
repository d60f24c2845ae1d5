package org.trixel.node.maintenance.split;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.LoansRequest;

/**
 * A merger's copy of its site's {@link Loan}s. It is soft state: it lapses unless the {@link Lender} renews it, and nodes
 * need not agree on it. Thread-safe.
 */
public final class LoanBook {
    private record Edition(Map<Tile, List<Loan>> loans, IdleTimeout life) {}

    private final Supplier<Federation> federation;
    private volatile Edition edition = new Edition(Map.of(), new IdleTimeout(Duration.ZERO));

    public LoanBook(Supplier<Federation> federation) {
        this.federation = federation;
    }

    /** By leaf. The slices of each divide it exactly. */
    public Map<Tile, List<Loan>> current() {
        Edition now = edition;
        return now.life.isOver() ? Map.of() : now.loans;
    }

    /** Serves {@code TakeLoans}. */
    public Empty take(LoansRequest request) {
        Map<String, Member> members = new HashMap<>();
        federation.get().members().forEach(member -> members.put(member.name(), member));
        Map<Tile, List<Loan>> loans = new HashMap<>();
        for (LoansRequest.Leaf leaf : request.getLeavesList()) {
            List<Loan> slices = leaf.getSlicesList().stream()
                    .map(slice -> new Loan(
                            ModelWire.decode(slice.getTile()),
                            slice.getNodesList().stream()
                                    .filter(members::containsKey)
                                    .map(members::get)
                                    .toList()))
                    .toList();
            Tile tile = ModelWire.decode(leaf.getTile());
            checkArgument(divide(slices, tile), "The slices of %s do not make it up", tile);
            loans.put(tile, slices);
        }
        edition = new Edition(loans, new IdleTimeout(Duration.ofMillis(request.getMillis())));
        return Empty.getDefaultInstance();
    }

    /** A gap or an overlap would give a wrong answer. */
    private static boolean divide(List<Loan> slices, Tile leaf) {
        long reached = leaf.period().start();
        for (Loan loan : slices) {
            Tile slice = loan.slice();
            if (!slice.trixel().equals(leaf.trixel()) || slice.period().start() != reached || !leaf.contains(slice)) {
                return false;
            }
            reached = slice.period().end();
        }
        return reached == leaf.period().end();
    }

    static LoansRequest encode(Map<Tile, List<Loan>> loans, Duration life) {
        LoansRequest.Builder request = LoansRequest.newBuilder().setMillis(life.toMillis());
        loans.forEach((tile, slices) -> {
            LoansRequest.Leaf.Builder leaf = request.addLeavesBuilder().setTile(ModelWire.encode(tile));
            slices.forEach(loan -> leaf.addSlicesBuilder()
                    .setTile(ModelWire.encode(loan.slice()))
                    .addAllNodes(loan.nodes().stream().map(Member::name).toList()));
        });
        return request.build();
    }
}
