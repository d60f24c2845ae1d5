package org.trixel.client;

import java.util.HashMap;
import java.util.Map;
import org.trixel.protocol.v1.MemberList;
import org.trixel.protocol.v1.NodeStatus;

/** Tells whether a drain advances. In a large archive, one slot may take hours to move. */
final class DrainWatch {
    /** By receiver, under the present map. Only a new low counts, since ingests feed a stuck drain's receivers for ever. */
    private final Map<String, Long> fewestAwaited = new HashMap<>();

    private MemberList last;

    DrainWatch(MemberList first) {
        last = first;
        fewestAwaited.putAll(first.getPiecesAwaitedMap());
    }

    static long slotsOf(MemberList draining) {
        return draining.getNodesList().stream().mapToLong(NodeStatus::getSlots).sum();
    }

    boolean hasAdvancedTo(MemberList now) {
        if (now.getMapIndex() != last.getMapIndex()) {
            fewestAwaited.clear();
        }
        boolean advanced = slotsOf(now) < slotsOf(last)
                || now.getPiecesAwaitedMap().entrySet().stream()
                        .anyMatch(awaited -> awaited.getValue() < fewestAwaited.getOrDefault(awaited.getKey(), 0L));
        now.getPiecesAwaitedMap().forEach((node, pieces) -> fewestAwaited.merge(node, pieces, Math::min));
        last = now;
        return advanced;
    }
}
