package org.trixel.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.DiskMarkRecord;
import org.trixel.catalog.v1.VoterState;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/** Reads and compares {@link VoterState}s: what Raft needs a voter to remember. */
public final class VoterStates {
    /** Of a seat that has never run. */
    public static final VoterState EMPTY =
            VoterState.newBuilder().setLastIndex(-1).build();

    /** Raft's order of logs: one that is no less than another has every committed entry that the other has. */
    public static final Comparator<VoterState> BY_LOG =
            Comparator.comparingLong(VoterState::getLastTerm).thenComparingLong(VoterState::getLastIndex);

    private static final String VOTE_FILE = "raft-meta";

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
        VoterState.Builder state = readLog(bootstrap, seatFolder, settledSeats);
        readVote(filesOf(bootstrap, seatFolder).resolve(VOTE_FILE), state);
        return state.build();
    }

    private static VoterState.Builder readLog(Bootstrap bootstrap, Path seatFolder, List<String> settledSeats)
            throws IOException {
        VoterState.Builder state =
                EMPTY.toBuilder().addAllSeats(settledSeats.isEmpty() ? bootstrap.getSeatsList() : settledSeats);
        RaftCheckpoint checkpoint = new RaftCheckpoint(seatFolder);
        Path folder = filesOf(bootstrap, seatFolder);
        LogFiles.read(LogSegmentFile.in(folder), checkpoint.index(), entry -> add(entry, state));
        checkpoint.place().ifPresent(place -> extend(state, place));
        return state;
    }

    /**
     * Writes the file of a seat's vote again if it is empty. Ratis leaves it so when the disk fills as it writes a new term
     * or vote, of which nobody has heard then. The mark has the last one that anybody may rely on. Without a mark the disk is
     * unproven, and its {@link VoteFloor} stands for whatever it has forgotten.
     */
    public static void restoreEmptiedVote(Bootstrap bootstrap, Path seatFolder, Optional<DiskMarkRecord> mark)
            throws IOException {
        Path file = filesOf(bootstrap, seatFolder).resolve(VOTE_FILE);
        if (!FileStatus.isEmptyFile(file)) {
            return;
        }
        long logTerm = readLog(bootstrap, seatFolder, List.of()).getLastTerm();
        VoterState last = mark.map(DiskMarkRecord::getState)
                .filter(state -> state.getTerm() >= logTerm && state.getTerm() != DiskMark.RETIRED_TERM)
                .orElse(VoterState.newBuilder().setTerm(logTerm).build());
        Properties vote = new Properties();
        vote.setProperty("term", Long.toString(last.getTerm()));
        vote.setProperty("votedFor", last.getVotedFor());
        StringWriter text = new StringWriter();
        vote.store(text, null);
        DurableFiles.write(file, text.toString().getBytes(UTF_8));
    }

    /**
     * A full disk leaves Ratis's files of the seats empty in the same way, and Ratis would not start on those. It needs
     * neither: it stopped before it had applied that change of seats, which is therefore still in the log.
     */
    static void removeEmptiedSeats(Bootstrap bootstrap, Path seatFolder) throws IOException {
        for (String ending : List.of(".conf", ".bootstrap")) {
            Path file = filesOf(bootstrap, seatFolder).resolve(VOTE_FILE + ending);
            if (FileStatus.isEmptyFile(file)) {
                Files.delete(file);
            }
        }
    }

    /**
     * Ratis stores the seats that come with a leader's notice as if they were committed, and would start with them, or not
     * at all, after the log has overruled them. Each leader's first entry has seats, so the log then has the right ones.
     */
    static void removeOverruledSeats(Bootstrap bootstrap, Path seatFolder) throws IOException {
        Path folder = filesOf(bootstrap, seatFolder);
        Path file = folder.resolve(VOTE_FILE + ".conf");
        if (!FileStatus.exists(file)) {
            return;
        }
        LogEntryProto stored = LogEntryProto.parseFrom(Files.readAllBytes(file));
        if (stored.getIndex() <= new RaftCheckpoint(seatFolder).index()) {
            return;
        }
        List<LogEntryProto> rivals = new ArrayList<>();
        for (LogSegmentFile segment : LogSegmentFile.in(folder)) {
            if (segment.first() <= stored.getIndex() && stored.getIndex() <= segment.last()) {
                var _ = segment.read(entry -> {
                    if (entry.getIndex() == stored.getIndex() && !seatsOf(entry).equals(seatsOf(stored))) {
                        rivals.add(entry);
                    }
                });
            }
        }
        if (!rivals.isEmpty()) {
            Files.delete(file);
        }
    }

    private static List<Set<String>> seatsOf(LogEntryProto entry) {
        return List.of(
                Set.copyOf(idsOf(entry.getConfigurationEntry().getPeersList())),
                Set.copyOf(idsOf(entry.getConfigurationEntry().getOldPeersList())));
    }

    private static Path filesOf(Bootstrap bootstrap, Path seatFolder) {
        return seatFolder.resolve(bootstrap.getId()).resolve("current");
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
        if (!FileStatus.exists(file)) {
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
