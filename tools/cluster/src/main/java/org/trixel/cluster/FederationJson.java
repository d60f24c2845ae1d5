package org.trixel.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.tile.Tiling;

/** A Jackson mix-in, which says how a {@code Federation} is kept in a local cluster's settings. */
@SuppressWarnings("unused") // Only its annotations are read.
abstract class FederationJson {
    @JsonProperty
    private @Nullable Tiling tiling;

    @JsonCreator
    FederationJson(
            @JsonProperty("members") List<Member> members,
            @JsonProperty("tiling") Tiling tiling,
            @JsonProperty("settingsByName") Map<String, MemberSettings> settingsByName,
            @JsonProperty("formerMembers") List<Member> formerMembers) {}

    @JsonProperty
    abstract List<Member> members();

    @JsonProperty
    abstract Map<String, MemberSettings> settingsByName();

    @JsonProperty
    abstract List<Member> formerMembers();
}
