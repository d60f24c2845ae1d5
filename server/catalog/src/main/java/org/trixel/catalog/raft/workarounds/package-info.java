/**
 * Workarounds for faults and gaps of Apache Ratis 3.3.1. Most are gRPC interceptors, which {@code RaftSettings}
 * installs in front of Ratis's server. Read {@link SerialRpcInterceptor} first. They rest on behaviour that Ratis does
 * not promise, so at every upgrade go through the lists below. If a test passes without its workaround, and Ratis's
 * source shows the fault mended, remove the workaround and keep the test. The stories are in
 * {@code journal/decisions/catalog.md}, {@code ratis-log.md}, {@code deaf-voters.md} and {@code starved-catalog.md}.
 *
 * <h2>Safety</h2>
 *
 * <ul>
 *   <li>{@link SerialRpcInterceptor}. Ratis checks an append under its lock but adds it to the log outside,
 *       acknowledges entries that it is sent again before they are synced, and drops queued writes to install a
 *       snapshot. Shown by {@code RacingAppendsTest}. Recheck that an append still enters the log on the thread that
 *       received it, and that a vote is still served in {@code onHalfClose}.
 *   <li>{@link FlushIndex}. Ratis lowers its flush index only when a truncation has succeeded, so it acknowledges and
 *       commits the replacing entries before they are on disk, and counts them if it is elected. Shown by
 *       {@code UnwrittenEntriesTest} and {@code RacingAppendsTest}. Recheck that Ratis calls {@code DataApi.truncate} as
 *       it queues a truncation and {@code DataApi.flush} as it begins a sync, every use of {@code flushIndex} and
 *       {@code writeTasks} in {@code SegmentedRaftLogWorker}, and what {@code ServerState.initialize} does last.
 *   <li>{@link ReportedIndices}. A follower reports a commit index that its disk has not reached, and acknowledges
 *       entries that a failed log has skipped. Shown by {@code UnwrittenEntriesTest}. Recheck where else a leader learns of
 *       a follower's commit index.
 *   <li>{@link LogFolderSync}. Ratis never syncs the folder in which it creates and renames files. This was seen with
 *       strace, and no test singles it out. Recheck that it waits for {@code DataApi.flush} before it acknowledges entries.
 *   <li>{@link CommitIndexGuard}. Ratis takes an append without a previous entry for one that follows entry 0, so a
 *       heartbeat can commit a deposed leader's first entry. Shown by {@code CommitIndexGuardTest}. Recheck how a
 *       follower bounds the leader's commit index.
 *   <li>{@link NoticeGuard}. Ratis takes seats from a deposed leader's notice, and refuses a purged leader's first append.
 *       Shown by {@code SnapshotNoticeTest}. Recheck {@code installSnapshotImpl} and {@code assertEntries}.
 *   <li>{@link AddresseeGuard}. Ratis never checks which server a message is for. Shown by
 *       {@code LostDisksTest.aNewDiskDoesNotAnswerForItsOldSeat}. Recheck that the guard names every kind of request
 *       between servers: it lets other kinds pass.
 *   <li>{@link CallerGuard}. Ratis serves its client and admin services to every signed certificate, and never checks
 *       who sent a message. Shown by {@code CallerGuardTest}. Recheck that voters need no further call of each other.
 *   <li>{@link ConfirmedVotes}. Raft takes for granted that no voter forgets a vote. Shown by {@code ConfirmedVotesTest}.
 *       Recheck that a candidate asks each voter on a thread of its own and interrupts those, that a voter grants a
 *       repeated request, and that only {@code GrpcLogAppender} casts the transport to its class.
 *   <li>{@link JointElections#keepJoint}. A leader that is elected in a joint configuration goes straight to the new
 *       seats, while the old ones may elect another. Shown by
 *       {@code SeatChangesTest.aLeaderElectedHalfWayStillNeedsTheOldSeats}. Recheck that Ratis announces a leader before
 *       that writes its first entry, and writes it through {@code LeaderStateImpl.raftLog}.
 * </ul>
 *
 * <h2>Liveness</h2>
 *
 * <ul>
 *   <li>{@link VotesAcrossChanges}. Ratis gives no vote to a seat that the voter has not heard of, nor from a new voter
 *       that has not heard of its own. Shown by {@code SeatChangesTest}. It casts real votes, so recheck it against
 *       {@code RaftServerImpl.requestVote}: the lock, and what is synced.
 *   <li>{@link JointElections#letStand}. In a joint configuration Ratis lets neither a retiring voter stand, nor a new
 *       one that was started again. Shown by {@code SeatChangesTest.theLeaderIsLostHalfWayThroughADrain}. Recheck that
 *       a leader stops sending to a retiring voter before it logs the configuration without it.
 *   <li>{@link EarlyElections}. A follower's election timer cannot be woken. Shown by
 *       {@code StarvedVotersTest.starvedVotersElectAnotherBeforeTheirTimersFire}. Recheck what {@code FollowerState} checks
 *       and does when its timer fires, and that a voter without a leader grants pre-votes.
 *   <li>{@link EmptyLogVotes}. A candidate that has committed anything discards the vote of an empty log. Shown by
 *       {@code BootstrapTest.aFirstVoterThatNeverGotAnEntryHelpsToElect}. Recheck {@code LeaderElection.nonEmptyLog}.
 *   <li>{@link EndedThreads}. Ratis stays alive when an error ends its election, its timer, its leader's thread or the
 *       writer of its log. Shown by {@code EndedThreadsTest}. Recheck which threads a voter needs, that roles change
 *       under the server's lock, and that the writer has an executor of one thread to itself.
 *   <li>{@link FailedApplier}. Ratis never stops if the thread that applies entries fails while it is stopping. Shown
 *       by {@code EndedThreadsTest.ratisStopsThough*}. Recheck {@code StateMachineUpdater.run} and {@code stopAndJoin}.
 *   <li>{@link RestartedAppenders}. A leader takes a voter whose appender it has started again for a newcomer, and
 *       ignores its term. Shown by {@code EndedThreadsTest.aLeaderHeedsTheTermOfAVoterWhoseAppenderHasFailed}. Recheck
 *       that the voter's entries count towards a majority meanwhile ({@code SnapshotNoticeTest}).
 *   <li>{@link ShortErrors}. Ratis sends a failure's whole stack trace in the trailers, which may not fit. Shown by
 *       {@code RacingAppendsTest.oneFailedAppendDoesNotFailTheNext}. Recheck that a caller does without it.
 *   <li>{@link PreVoteCache}. Ratis restarts its election timer whenever it grants a pre-vote. Shown by
 *       {@code DeafVotersTest}. Recheck that timer, that a vote is still served in {@code onHalfClose}, and that a
 *       reply still carries the voter's last entry.
 *   <li>{@link FastLogBacktracking}. A leader goes back only one entry a round trip where a follower's log differs.
 *       Shown by {@code FastLogBacktrackingTest}. Recheck that the leader still resumes at the {@code nextIndex} of an
 *       {@code INCONSISTENCY} reply; the test looks only at the reply.
 *   <li>{@link CacheEviction}. Closing the log can deadlock with the thread that evicts its cache. Shown by
 *       {@code ClosingVoterTest}. Recheck the thread's name: if that changes, the workaround silently does nothing.
 *   <li>{@link StaleConnectionReset}. Ratis leaves reconnection to gRPC, which backs off for up to two minutes. This
 *       was found in the source, and no test singles it out. Recheck that {@code RaftServerRpc.handleException} still
 *       replaces the connection when it is told to reconnect.
 *   <li>{@link HandshakeLimit}. Ratis accepts any number of connections that never finish their TLS handshake. Shown by
 *       {@code test_silent_connections_are_evicted}, in the end-to-end tests' {@code hostile/test_connections.py}.
 *       Recheck that Ratis still uses epoll where that is available and NIO elsewhere, since the server channel must
 *       match its event loops.
 * </ul>
 *
 * <h2>Private fields that are set by reflection</h2>
 *
 * <p>Ratis cannot change its timeouts while it runs, so {@code raft.AdaptiveTimeouts} replaces two fields. If one is
 * renamed, it throws a {@code LinkageError}: for the first as a voter starts, and for the second as a leader takes on a
 * follower. Recheck that Ratis still reads each at every use, rather than keeping a copy. {@code StarvedVotersTest}
 * covers both.
 *
 * <ul>
 *   <li>{@code RaftServerImpl.divisionProperties}, for the election timeouts.
 *   <li>{@code LeaderStateImpl.stagingTimeout}, for the time in which a new voter must answer.
 * </ul>
 *
 * <p>{@link VotesAcrossChanges} and {@link JointElections} reach more private members, through {@link RatisInternals}.
 * {@code SeatChangesTest} uses every one. So does {@code EndedThreadsTest}, of those that {@link EndedThreads} and
 * {@link RestartedAppenders} reach, and {@code UnwrittenEntriesTest} of those of {@link FlushIndex}.
 *
 * <h2>Workarounds in other packages</h2>
 *
 * <ul>
 *   <li>{@code raft.PacedAppender} overrides seven methods of Ratis's {@code GrpcLogAppender}, since a starved leader
 *       sends more messages than it can handle ({@code StarvedVotersTest}). Recheck that Ratis still takes null for
 *       "nothing to send", and notifies the appender after each change that gives it something to send.
 *   <li>{@code raft.RatisStateMachine} declines a snapshot that would end before the log does, since Ratis would move
 *       its writer back but keep the later entries ({@code SnapshotNoticeTest}).
 *   <li>{@code raft.RatisStateMachine} also does not insist on a copy that includes the leader's first entry, which
 *       may not be committed ({@code SnapshotNoticeTest}).
 *   <li>{@code raft.VoteFloor} pauses elections by reflection on {@code RoleInfo}, and raises the term before Ratis loads
 *       it. {@code raft.VoterStates} reads the file of the term and the vote ({@code RestoredDisksTest}).
 *   <li>{@code raft.VoterStates} also mends the small files that Ratis empties on a full disk ({@code DamagedFilesTest}).
 *   <li>{@code raft.LogSegmentFile} knows the format of the segment files. {@code raft.LogFiles} tells a torn write from
 *       corruption, closes the open segment, and removes a log that ends before its checkpoint ({@code LogFilesTest},
 *       {@code DamagedLogTest}, {@code LoneNodeTest}).
 *   <li>{@link StorageGuard} keeps Ratis from taking an error for a missing file ({@code test_failed_calls.py}).
 *   <li>{@code raft.RaftSettings} turns off the chaining of appends, by which one failure fails all later ones
 *       ({@code RacingAppendsTest.oneFailedAppendDoesNotFailTheNext}), and the shutdown after a pause of a minute.
 *   <li>{@code membership.PendingReconfiguration} times out a configuration change that Ratis would wait for without
 *       end, and {@code membership.VoterAssignment} transfers leadership when Ratis has stopped serving a voter
 *       ({@code DeadVotersTest}).
 *   <li>{@code membership.MembershipManager} has a leader step down that hears no majority, which Ratis notices only
 *       after 2 s without a write ({@code DeafVotersTest}).
 *   <li>{@code membership.StuckLogWatchdog} restarts a follower that takes no entries for any other reason
 *       ({@code StuckLogTest}).
 * </ul>
 */
package org.trixel.catalog.raft.workarounds;
