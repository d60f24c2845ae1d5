package org.trixel.catalog.peer;

import java.util.List;
import java.util.stream.Stream;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Member;

/**
 * A bootstrap record with its provenance: the nodes through which it has come. A removed node can make one up, but each
 * node adds its teller, so the liar's name travels with the lie, and whoever knows of the removal refuses it.
 *
 * @param toldBy empty on the node that made the record
 */
public record Hearsay(Bootstrap bootstrap, List<String> toldBy) {
    public static Hearsay firstHand(Bootstrap bootstrap) {
        return new Hearsay(bootstrap, List.of());
    }

    /** @param bootstrap the teller's own, from its answer */
    public static Hearsay from(Member teller, Description answer, Bootstrap bootstrap) {
        return new Hearsay(
                bootstrap,
                Stream.concat(answer.getToldByList().stream(), Stream.of(teller.name()))
                        .distinct()
                        .toList());
    }
}
