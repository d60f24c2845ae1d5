package org.trixel.model.federation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;

/**
 * The federation's membership at one moment, and its tiling. The nodes' configurations give the initial members; the
 * catalog knows the present ones. Immutable.
 *
 * @param members in the order in which they joined, including those that are draining
 * @param settingsByName of the members whose settings are not the default
 * @param formerMembers the nodes that have left. Old records still name them, so their names are never used again.
 */
public record Federation(
        List<Member> members, Tiling tiling, Map<String, MemberSettings> settingsByName, List<Member> formerMembers) {
    public Federation(List<Member> initialMembers, Tiling tiling) {
        this(initialMembers, tiling, Map.of(), List.of());
    }

    /** In order of first mention. */
    public List<String> sites() {
        return members.stream().map(Member::site).distinct().toList();
    }

    public List<Member> membersAt(String site) {
        return members.stream().filter(member -> member.site().equals(site)).toList();
    }

    /** Finds those that have left too. */
    public Optional<Member> find(String name) {
        return Stream.concat(members.stream(), formerMembers.stream())
                .filter(member -> member.name().equals(name))
                .findFirst();
    }

    /** Finds those that have left too. */
    public Member member(String name) {
        return find(name)
                .orElseThrow(
                        () -> new TrixelException(ErrorCode.BAD_ARGUMENT, "The federation has no node '%s'.", name));
    }

    public MemberSettings settingsOf(Member member) {
        return settingsByName.getOrDefault(member.name(), MemberSettings.DEFAULT);
    }

    public double weight(Member member) {
        return settingsOf(member).weight();
    }

    /** Whether it neither drains nor has left. */
    public boolean isActive(Member member) {
        return !settingsOf(member).draining() && !hasLeft(member);
    }

    public boolean hasLeft(Member member) {
        return formerMembers.contains(member);
    }

    public boolean hasLeft(String name) {
        return formerMembers.stream().anyMatch(member -> member.name().equals(name));
    }

    public List<Member> active() {
        return members.stream().filter(this::isActive).toList();
    }

    /** Adds a member, or changes its settings. */
    public Federation with(Member member, MemberSettings memberSettings) {
        Map<String, MemberSettings> changed = new HashMap<>(settingsByName);
        changed.compute(member.name(), (_, _) -> memberSettings.equals(MemberSettings.DEFAULT) ? null : memberSettings);
        return new Federation(
                Stream.concat(members.stream(), Stream.of(member)).distinct().toList(),
                tiling,
                Map.copyOf(changed),
                formerMembers);
    }

    public Federation without(Member member) {
        return new Federation(
                members.stream().filter(other -> !other.equals(member)).toList(),
                tiling,
                with(member, MemberSettings.DEFAULT).settingsByName,
                Stream.concat(formerMembers.stream(), Stream.of(member)).toList());
    }
}
