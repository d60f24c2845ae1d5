package org.trixel.catalog.raft.workarounds;

import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Keeps a voter's seats those of its log's latest configuration. Ratis forgets all configurations from an append's first
 * entry on, even if it is a late duplicate that truncates nothing. The voter would then elect, and vouch for quorum reads,
 * with seats that it has acknowledged a change of. It must see messages in their turn.
 */
public final class RepeatedAppends implements RequestInterceptor {
    private final Supplier<Optional<RaftLog>> log;

    /** The last entry that the message which is being served may replace. */
    private volatile long reach = Long.MAX_VALUE;

    /** @param log empty unless Ratis has it open */
    public RepeatedAppends(Supplier<Optional<RaftLog>> log) {
        this.log = log;
    }

    /** Before Ratis listens. It forgets configurations by clearing their map's tail. */
    @SuppressWarnings("unchecked")
    public void install(RaftServer.Division division) {
        Object manager = RatisInternals.get(RatisInternals.get(division, "state"), "configurationManager");
        var known = (SortedMap<Long, Object>) RatisInternals.get(manager, "configurations");
        RatisInternals.set(manager, "configurations", new TreeMap<>(known) {
            @Override
            public SortedMap<Long, Object> tailMap(Long first) {
                return subMap(first, true, Math.max(first, reach), true);
            }
        });
    }

    @Override
    public Object beforeServing(Object request) {
        reach = Long.MAX_VALUE;
        if (request instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0) {
            TermIndex last = TermIndex.valueOf(append.getEntriesList().getLast());
            if (log.get().filter(open -> open.contains(last)).isPresent()) {
                reach = last.getIndex();
            }
        }
        return request;
    }
}
