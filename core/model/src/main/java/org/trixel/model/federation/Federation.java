package org.trixel.model.federation;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.model.tile.Tilings;

/**
 * The federation's membership at one moment, and its tiling. The nodes' configurations give the initial members; the
 * catalog knows the present ones. It is indexed by name and by site, since every call looks a member up. Immutable.
 */
public final class Federation {
    private final List<Member> members;
    private final Tiling tiling;
    private final Tilings tilings;
    private final Map<String, MemberSettings> settingsByName;
    private final List<Member> formerMembers;
    private final Map<String, Member> byName = new HashMap<>();
    private final Map<String, List<Member>> bySite;
    private final List<String> sites;
    private final Set<String> formerNames;
    private final List<Member> active;

    /**
     * @param members in the order in which they joined, including those that are draining
     * @param settingsByName of the members whose settings are not the default
     * @param formerMembers the nodes that have left. Old records still name them, so their names are never used again.
     */
    public Federation(
            List<Member> members,
            Tiling tiling,
            Map<String, MemberSettings> settingsByName,
            List<Member> formerMembers) {
        this.members = List.copyOf(members);
        this.tiling = tiling;
        tilings = new Tilings(tiling);
        this.settingsByName = settingsByName;
        this.formerMembers = List.copyOf(formerMembers);
        Stream.concat(members.stream(), formerMembers.stream())
                .forEach(member -> byName.putIfAbsent(member.name(), member));
        bySite = members.stream()
                .collect(Collectors.groupingBy(Member::site, LinkedHashMap::new, Collectors.toUnmodifiableList()));
        sites = List.copyOf(bySite.keySet());
        formerNames = formerMembers.stream().map(Member::name).collect(Collectors.toUnmodifiableSet());
        active = members.stream().filter(this::isActive).toList();
    }

    public Federation(List<Member> initialMembers, Tiling tiling) {
        this(initialMembers, tiling, Map.of(), List.of());
    }

    /** In the order in which they joined, including those that are draining. */
    public List<Member> members() {
        return members;
    }

    public Tilings tilings() {
        return tilings;
    }

    public Map<String, MemberSettings> settingsByName() {
        return settingsByName;
    }

    public List<Member> formerMembers() {
        return formerMembers;
    }

    /** In order of first mention. */
    public List<String> sites() {
        return sites;
    }

    public List<Member> membersAt(String site) {
        return bySite.getOrDefault(site, List.of());
    }

    /** Finds those that have left too. */
    public Optional<Member> find(String name) {
        return Optional.ofNullable(byName.get(name));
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

    /** By name, in the members' order, for those that name a rack. */
    public Map<String, String> racksByName() {
        Map<String, String> racks = new LinkedHashMap<>();
        members.forEach(member -> racks.put(member.name(), settingsOf(member).rack()));
        racks.values().removeIf(String::isEmpty);
        return racks;
    }

    /** Puts the named members in these racks. */
    public Federation withRacks(Map<String, String> racksByName) {
        Map<String, MemberSettings> changed = new HashMap<>(settingsByName);
        racksByName.forEach(
                (name, rack) -> changed.put(name, settingsOf(member(name)).withRack(rack)));
        changed.values().removeIf(MemberSettings.DEFAULT::equals);
        return new Federation(members, tiling, Map.copyOf(changed), formerMembers);
    }

    /** Whether it neither drains nor has left. */
    public boolean isActive(Member member) {
        return !settingsOf(member).draining() && !hasLeft(member);
    }

    /** Whether it has been down for so long that the rest of its site takes its slots. */
    public boolean isAbsent(Member member) {
        return settingsOf(member).absent();
    }

    public boolean hasLeft(Member member) {
        return formerNames.contains(member.name()) && formerMembers.contains(member);
    }

    public boolean hasLeft(String name) {
        return formerNames.contains(name);
    }

    public List<Member> active() {
        return active;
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

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Federation that
                && members.equals(that.members)
                && tiling.equals(that.tiling)
                && settingsByName.equals(that.settingsByName)
                && formerMembers.equals(that.formerMembers);
    }

    @Override
    public int hashCode() {
        return Objects.hash(members, tiling, settingsByName, formerMembers);
    }

    @Override
    public String toString() {
        return "Federation%s".formatted(List.of(members, tiling, settingsByName, formerMembers));
    }
}
