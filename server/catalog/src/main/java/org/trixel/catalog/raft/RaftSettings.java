package org.trixel.catalog.raft;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.security.TlsConf;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.workarounds.AddresseeGuard;
import org.trixel.catalog.raft.workarounds.CallerGuard;
import org.trixel.catalog.raft.workarounds.CommitIndexGuard;
import org.trixel.catalog.raft.workarounds.ConfirmedVotes;
import org.trixel.catalog.raft.workarounds.EmptyLogVotes;
import org.trixel.catalog.raft.workarounds.FastLogBacktracking;
import org.trixel.catalog.raft.workarounds.HandshakeLimit;
import org.trixel.catalog.raft.workarounds.NoticeGuard;
import org.trixel.catalog.raft.workarounds.PreVoteCache;
import org.trixel.catalog.raft.workarounds.ReportedIndices;
import org.trixel.catalog.raft.workarounds.SerialRpcInterceptor;
import org.trixel.catalog.raft.workarounds.ShortErrors;
import org.trixel.catalog.raft.workarounds.StorageGuard;
import org.trixel.catalog.raft.workarounds.VotesAcrossChanges;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.PeerTrust;
import org.trixel.protocol.security.Revocations;

/**
 * The configuration of a node's Ratis server: network, TLS, timeouts and log, and the interceptors that work round
 * Ratis's faults. Whatever is not set here keeps Ratis's default: the log is synced, and commits are logged.
 *
 * @param maxSilence how long a voter may be silent before its seat passes to another node of its site
 */
public record RaftSettings(
        SeedMembers seedMembers,
        Member self,
        NodeCredentials credentials,
        Revocations revocations,
        String bindAddress,
        LogRetention retention,
        Duration maxSilence,
        LocalHealth health) {
    /** Longer than a restart takes, so that one moves no seat. */
    public static final Duration MAX_SILENCE = Duration.ofSeconds(30);

    /** The largest entry: a proposal, and the time and acknowledgements that the leader adds. */
    static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf(ProposalCodec.MAX_PACKED_BYTES + (64 << 10));

    static RaftPeer peer(VoterSeat seat, Federation federation) {
        Member member = federation.member(seat.node());
        return RaftPeer.newBuilder()
                .setId(seat.id())
                .setAddress(
                        HostAndPort.fromParts(member.host(), member.raftPort()).toString())
                .build();
    }

    Parameters parameters(VoterSeat seat, RatisStateMachine stateMachine) {
        Parameters parameters = new Parameters();
        parameters.put(PacedRpcType.HEALTH_PARAMETER, health, LocalHealth.class);
        GrpcConfigKeys.TLS.setConf(
                parameters,
                GrpcTlsConfig.newBuilder()
                        .setPrivateKey(
                                new TlsConf.PrivateKeyConf(credentials.key().toFile()))
                        .setKeyCertificates(new TlsConf.CertificatesConf(
                                credentials.certificate().toFile()))
                        .setTrustManager(PeerTrust.managerFor(revocations))
                        .setMutualTls(true)
                        .build());
        CallerGuard callers = new CallerGuard(stateMachine::federation, revocations::contains, stateMachine::division);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (server, _) -> server.channelFactory(() -> HandshakeLimit.newServerChannel(callers::hasLeft))
                        .intercept(new VotesAcrossChanges(stateMachine::division))
                        .intercept(new PreVoteCache(stateMachine::division))
                        .intercept(new EmptyLogVotes())
                        .intercept(new FastLogBacktracking(stateMachine::log))
                        .intercept(new CommitIndexGuard())
                        .intercept(new ReportedIndices(stateMachine::log))
                        .intercept(stateMachine.repeatedAppends())
                        .intercept(new NoticeGuard(stateMachine::division))
                        .intercept(new ConfirmedVotes.Guard(stateMachine::division))
                        .intercept(new SerialRpcInterceptor(stateMachine::log, stateMachine.data()))
                        .intercept(new ShortErrors())
                        .intercept(stateMachine.promises())
                        .intercept(stateMachine.floor())
                        .intercept(new AddresseeGuard(seat))
                        // The last is the first to see a call.
                        .intercept(callers));
        return parameters;
    }

    RaftProperties properties(Path folder, RaftGroupId group) throws IOException {
        RaftProperties properties = StorageGuard.propertiesFor(folder, group);
        setNetwork(properties);
        setTimeouts(properties);
        setLog(properties);
        setCheckpoints(properties);
        // Ratis forbids a majority of new voters because it cannot elect among them, which the workarounds mend.
        RaftServerConfigKeys.LeaderElection.setMemberMajorityAdd(properties, true);
        return properties;
    }

    private void setNetwork(RaftProperties properties) {
        RaftConfigKeys.Rpc.setType(properties, new PacedRpcType());
        GrpcConfigKeys.Server.setHost(properties, bindAddress);
        GrpcConfigKeys.Server.setPort(properties, self.raftPort());
        GrpcConfigKeys.Server.setBossGroupSize(properties, 1);
        GrpcConfigKeys.Server.setWorkerGroupSize(properties, 2);
        // All that a leader sends and hears passes these threads. A busy machine shares its cores by thread, so two
        // fell behind.
        GrpcConfigKeys.Client.setWorkerGroupSize(properties, 7);
        // Across sites, a full window would make a write wait a round trip before it is even sent.
        GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, 64);
        // By default a leader comes to try a dead voter only every 5 s, and a voter that returns waits that long.
        // But each try at a seat whose node has a new disk costs a handshake, so those that go on failing get fewer.
        Log.Appender.setRetryPolicy(properties, "20ms,5, 400ms,15, 1s," + (Integer.MAX_VALUE - 20));
    }

    private void setTimeouts(RaftProperties properties) {
        Rpc.setTimeoutMin(properties, millis(1000));
        Rpc.setTimeoutMax(properties, millis(2000));
        // Until a leader is first heard of. Standing early is harmless, since a pre-vote comes first.
        boolean alone = InitialVoters.of(seedMembers.initialMembers()).size() == 1
                && seedMembers.joined().isEmpty();
        Rpc.setFirstElectionTimeoutMin(properties, millis(alone ? 10 : 400));
        Rpc.setFirstElectionTimeoutMax(properties, millis(alone ? 20 : 1500));
        // A leader that lost its majority may have the longest log, and so be the only one that can win.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(3000));
        // On a machine busy with scans, timers are late without any pause.
        RaftServerConfigKeys.setSleepDeviationThreshold(properties, millis(1000));
        // By default a server shuts itself down after a pause of a minute.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    }

    private void setLog(RaftProperties properties) {
        Log.Appender.setBufferByteLimit(properties, MAX_ENTRY);
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY.getSize() + Long.BYTES));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(retention.segmentBytes()));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(Math.min(retention.segmentBytes(), 1 << 20)));
        // Otherwise Ratis deletes whatever it fails to read. LogFiles has cut off a write that a crash tore.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
        // By default each append is chained to the one before, so one failure fails all later ones.
        // SerialRpcInterceptor keeps them in order instead. The chain would let appends overlap; that gain was not
        // measured. Turn it on only with a Ratis that then passes RacingAppendsTest (journal/decisions/catalog.md).
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.setSegmentCacheNumMax(properties, 2);
        Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(32 << 20));
    }

    private void setCheckpoints(RaftProperties properties) {
        // Ratis asks for a checkpoint only as it stops. It counts entries and not bytes, so LogPurger does the rest.
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, Long.MAX_VALUE);
        Log.setPurgeGap(properties, 1);
        // The leader only tells a voter that it is too far behind. The state then comes from a peer at its own site.
        // On, Ratis would send it, perhaps between sites; no gain was measured. That would need the state to be in
        // Ratis's own snapshots, which are only marks (journal/decisions/catalog.md).
        Log.Appender.setInstallSnapshotEnabled(properties, false);
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
