package org.trixel.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The content of {@code cluster.json}: a local cluster's nodes and their process ids, which scripts read.
 * {@code emulatorPid} is 0 unless links are emulated.
 */
record ClusterState(
        List<LocalNode> nodes,

        @JsonProperty("emulator_pid") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long emulatorPid) {

    LocalNode node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "The cluster has no node '%s'. Its nodes are %s.",
                        name,
                        nodes.stream().map(LocalNode::name).collect(Collectors.joining(", "))));
    }

    ClusterState plus(LocalNode added) {
        return new ClusterState(Stream.concat(nodes.stream(), Stream.of(added)).toList(), emulatorPid);
    }

    ClusterState without(Collection<String> names) {
        return new ClusterState(
                nodes.stream().filter(node -> !names.contains(node.name())).toList(), emulatorPid);
    }

    ClusterState with(LocalNode changed) {
        return new ClusterState(
                nodes.stream()
                        .map(node -> node.name().equals(changed.name()) ? changed : node)
                        .toList(),
                emulatorPid);
    }
}
