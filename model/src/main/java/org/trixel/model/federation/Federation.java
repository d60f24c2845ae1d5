package org.trixel.model.federation;

import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;

/** What every node's configuration must agree on. */
public record Federation(List<Member> members, Tiling tiling) {

    /** In order of first mention. */
    public List<String> sites() {
        return members.stream().map(Member::site).distinct().toList();
    }

    public List<Member> membersAt(String site) {
        return members.stream().filter(member -> member.site().equals(site)).toList();
    }

    public Member member(String name) {
        return members.stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new TrixelException(ErrorCode.BAD_ARGUMENT, "The federation has no node '%s'.", name));
    }
}
