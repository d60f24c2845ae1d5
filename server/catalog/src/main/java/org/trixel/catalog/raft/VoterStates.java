package org.trixel.catalog.raft;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.VoterState;

/** Reads and compares {@link VoterState}s: what Raft needs a voter to remember. */
public final class VoterStates {
    /** Of a seat that has never run. */
    public static final VoterState EMPTY =
            VoterState.newBuilder().setLastIndex(-1).build();

    /** Raft's order of logs: one that is no less than another has every committed entry that the other has. */
    public static final Comparator<VoterState> BY_LOG =
            Comparator.comparingLong(VoterState::getLastTerm).thenComparingLong(VoterState::getLastIndex);

    private VoterStates() {}

    /** Whether a voter in the first state has forgotten nothing that it promised in the second. */
    public static boolean covers(VoterState state, VoterState earlier) {
        boolean remembersVote =
                earlier.getVotedFor().isEmpty() || earlier.getVotedFor().equals(state.getVotedFor());
        return BY_LOG.compare(state, earlier) >= 0
                && (state.getTerm() > earlier.getTerm() || (state.getTerm() == earlier.getTerm() && remembersVote));
    }

    /**
     * Reads the files of a seat on which Ratis does not run.
     *
     * @param settledSeats as the replica has them, for a log that no longer has any change of seats
     * @throws IOException also if they are corrupt
     */
    public static VoterState read(Bootstrap bootstrap, Path seatFolder, List<String> settledSeats) throws IOException {
        VoterState.Builder state =
                EMPTY.toBuilder().addAllSeats(settledSeats.isEmpty() ? bootstrap.getSeatsList() : settledSeats);
        RaftCheckpoint checkpoint = new RaftCheckpoint(seatFolder);
        Path folder = seatFolder.resolve(bootstrap.getId()).resolve("current");
        if (Files.exists(folder)) {
            readVote(folder.resolve("raft-meta"), state);
            LogFiles.read(LogReplay.segmentsIn(folder), checkpoint.index(), entry -> add(entry, state));
        }
        checkpoint.place().ifPresent(place -> extend(state, place));
        return state.build();
    }

    /** Does nothing if the log reaches that far already. */
    static void extend(VoterState.Builder state, TermIndex entry) {
        if (entry.compareTo(TermIndex.valueOf(state.getLastTerm(), state.getLastIndex())) > 0) {
            state.setLastTerm(entry.getTerm()).setLastIndex(entry.getIndex());
        }
    }

    private static void add(LogEntryProto entry, VoterState.Builder state) {
        state.setLastTerm(entry.getTerm()).setLastIndex(entry.getIndex());
        if (entry.hasConfigurationEntry()) {
            state.clearSeats()
                    .addAllSeats(idsOf(entry.getConfigurationEntry().getPeersList()))
                    .clearFormerSeats()
                    .addAllFormerSeats(idsOf(entry.getConfigurationEntry().getOldPeersList()));
        }
    }

    private static List<String> idsOf(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).toList();
    }

    private static void readVote(Path file, VoterState.Builder state) throws IOException {
        if (!Files.exists(file)) {
            return;
        }
        Properties vote = new Properties();
        try (Reader text = Files.newBufferedReader(file)) {
            vote.load(text);
            state.setTerm(Long.parseLong(vote.getProperty("term", ""))).setVotedFor(vote.getProperty("votedFor", ""));
        } catch (IllegalArgumentException e) {
            throw new IOException(file + " is corrupt");
        }
    }
}
