package org.trixel.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.trixel.model.result.SnapshotName;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.TagRequest;
import org.trixel.protocol.v1.VersionInfo;
import org.trixel.protocol.v1.VersionPage;
import org.trixel.protocol.v1.VersionTag;

/** The requests about versions and their tags. */
public final class VersionsClient {
    private final FailoverNodes nodes;
    private final Duration timeout;

    VersionsClient(FailoverNodes nodes, Duration timeout) {
        this.nodes = nodes;
        this.timeout = timeout;
    }

    /** The versions that can still be read, newest first. */
    public List<VersionInfo> list() {
        return nodes.listAll(
                        ClientsGrpc.getListVersionsMethod(),
                        VersionPage::getVersionsList,
                        VersionInfo::getVersion,
                        timeout)
                .reversed();
    }

    /** In order of name. */
    public List<VersionTag> tags() {
        return nodes.list(ClientsGrpc.getListTagsMethod(), 0, timeout).getTagsList();
    }

    /** An operator's. Names a version, or else the newest, and keeps it until the tag is removed. */
    public VersionTag addTag(String name, Optional<SnapshotName> snapshot) {
        return change(TagRequest.newBuilder()
                .setName(name)
                .setSnapshot(snapshot.map(SnapshotName::toString).orElse("")));
    }

    /** An operator's. Returns the tag as it was. */
    public VersionTag removeTag(String name) {
        return change(TagRequest.newBuilder().setName(name).setRemove(true));
    }

    private VersionTag change(TagRequest.Builder request) {
        request.setId(UUID.randomUUID().toString());
        return nodes.writeAtIndex(
                ClientsGrpc.getChangeTagMethod(),
                (millis, seen) ->
                        request.setTimeoutMillis(millis).setSeenIndex(seen).build(),
                timeout);
    }
}
