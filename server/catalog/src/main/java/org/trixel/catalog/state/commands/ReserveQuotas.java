package org.trixel.catalog.state.commands;

import java.util.Collections;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Command.KindCase;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.JobRecord;

/**
 * Quotas on what clients may add to the catalog while the voters' disks are nearly full, so that the catalog cannot use
 * up their reserve of free space. They are in force once the voters that have room and keep up are no majority. Voters
 * report full disks through the log ({@code DiskReporter}), so every node decides alike. Each kind of command has a
 * quota of its own, so that a flood of jobs stops no delete. A command is checked before it is proposed, since the log
 * takes room too, and again when it is applied.
 *
 * <p>Long jobs have a further quota as soon as any voter is full, since a few of them could stop its vote.
 */
public final class ReserveQuotas {
    private static final int RESERVE_SHARE_OF_JOBS = 16;
    private static final int RESERVE_SHARE_OF_OTHERS = 64;

    /** What a row takes beyond its value: its key, and its place in the store's indexes. */
    static final int BYTES_A_ROW = 96;

    /** A job's record, age and renewal; or a version, its time and its request. */
    private static final int ROWS_A_REQUEST = 3;

    /** Four times an ordinary job. */
    private static final int MIN_LONG_JOB_BYTES = 4 << 10;

    /** The number of their quota, which no kind of command has. */
    private static final int LONG_JOBS = 0;

    private ReserveQuotas() {}

    static long report(StateTransition transition, Command.DiskReport report) {
        Head.Builder head = transition.head();
        if (report.getIsFull() && head.getSeatsList().contains(report.getSeat())) {
            head.putFullDisks(report.getSeat(), report.getReserveBytes());
        } else {
            head.removeFullDisks(report.getSeat());
        }
        if (!areInForce(head)) {
            long ofLongJobs = head.getQuotasUsedOrDefault(LONG_JOBS, 0);
            head.clearQuotasUsed();
            if (head.getFullDisksCount() > 0) {
                add(head, LONG_JOBS, ofLongJobs);
            }
        }
        return head.getVersion();
    }

    /**
     * Refuses a command that may not be stored now. A repeat passes, so that its client learns that it took effect.
     * Jobs share their commands, and are checked one by one.
     */
    public static void check(KeyValueStore store, StateView view, Command command) {
        HeadOrBuilder head = view.head();
        if (!areInForce(head) || CommitCommands.isRepeat(store, command)) {
            return;
        }
        if (isCharged(view, command)) {
            if (!fits(head, command.getKindCase(), bytesOf(command))) {
                throw refusal("more requests of this kind");
            }
        } else if (command.hasCreate()
                || command.hasCommit()
                || command.hasStagePage()
                || (command.hasBeginWidening() && !isCancellation(view, command.getBeginWidening()))) {
            // These can take far more room than their requests do, and are of no use without room for pieces.
            throw refusal("ingests, new datasets or wider halos");
        }
    }

    /** Charges a command to its quota, even one that is then refused, since a refusal may leave a row too. */
    static void charge(StateView before, Head.Builder head, Command command) {
        if (isCharged(before, command)) {
            add(head, command.getKindCase(), bytesOf(command));
        }
    }

    /** Refuses a job that may not be stored now. */
    public static void checkJob(HeadOrBuilder head, JobRecord job) {
        if (!areInForce(head)) {
            checkLongJob(head, bytesOf(job));
            return;
        }
        if (JobCommands.isLarge(job)) {
            throw refusal("jobs with over %d KiB of text and regions".formatted(JobCommands.MIN_LARGE_JOB_BYTES >> 10));
        }
        if (!fits(head, KindCase.CONFIRM, bytesOf(job))) {
            throw refusal("more jobs until older ones expire");
        }
    }

    private static void checkLongJob(HeadOrBuilder head, long bytes) {
        if (isChargedAsLong(head, bytes) && !fits(head, LONG_JOBS, RESERVE_SHARE_OF_JOBS, bytes)) {
            throw new TrixelException(
                    ErrorCode.DISK_FULL,
                    "The disk of a voter is full (see 'trixel status'), so the catalog takes no more jobs with over %d KiB"
                            + " of text and regions until older ones expire. Shorten the job, or free space on that disk.",
                    MIN_LONG_JOB_BYTES >> 10);
        }
    }

    private static boolean isChargedAsLong(HeadOrBuilder head, long bytes) {
        return head.getFullDisksCount() > 0 && Math.abs(bytes) >= MIN_LONG_JOB_BYTES;
    }

    /** @param bytes negative for rows that are removed, so that jobs go on at the rate at which they expire */
    static void chargeJobs(Head.Builder head, long bytes) {
        add(head, KindCase.CONFIRM, bytes);
        if (isChargedAsLong(head, bytes)) {
            add(head, LONG_JOBS, bytes);
        }
    }

    static long bytesOf(JobRecord job) {
        return job.getSerializedSize() + (long) BYTES_A_ROW * (ROWS_A_REQUEST + job.getDatasetsCount());
    }

    private static long bytesOf(Command command) {
        return command.getSerializedSize() + (long) BYTES_A_ROW * ROWS_A_REQUEST;
    }

    /** Only once the voters that have room and keep up are no majority, so that one full disk costs nothing. */
    private static boolean areInForce(HeadOrBuilder head) {
        if (head.getFullDisksCount() == 0) {
            return false;
        }
        long sound = head.getSeatsList().stream()
                .filter(seat ->
                        !head.containsFullDisks(seat) && !head.getLaggingList().contains(seat))
                .count();
        return sound <= head.getSeatsCount() / 2;
    }

    private static boolean isCharged(StateView view, Command command) {
        return switch (command.getKindCase()) {
            case DELETE, RENEW, ABORT, CHANGE_RIGHTS -> true;
            // No dataset is created meanwhile, so real drops are few. They are the last way to make room.
            case DROP -> !view.datasetsByName().containsKey(command.getDrop().getName());
            // It is a repeat, or will be refused.
            case CREATE ->
                view.datasetsByName()
                        .containsKey(command.getCreate().getDataset().getName());
            default -> false;
        };
    }

    /** It makes room. There is one for each pending widening at most, since none begins meanwhile. */
    private static boolean isCancellation(StateView view, Command.Widen widen) {
        return view.datasetsByName().values().stream()
                .anyMatch(dataset -> dataset.id().toString().equals(widen.getDataset())
                        && !dataset.ingestHalo().equals(dataset.halo())
                        && ModelWire.encode(dataset.halo()).equals(widen.getHalo()));
    }

    private static boolean fits(HeadOrBuilder head, KindCase kind, long bytes) {
        return fits(
                head,
                kind.getNumber(),
                kind == KindCase.CONFIRM ? RESERVE_SHARE_OF_JOBS : RESERVE_SHARE_OF_OTHERS,
                bytes);
    }

    private static boolean fits(HeadOrBuilder head, int quota, int reserveShare, long bytes) {
        long reserve = Collections.min(head.getFullDisksMap().values());
        return head.getQuotasUsedOrDefault(quota, 0) + bytes <= reserve / reserveShare;
    }

    private static void add(Head.Builder head, KindCase kind, long bytes) {
        if (areInForce(head)) {
            add(head, kind.getNumber(), bytes);
        }
    }

    private static void add(Head.Builder head, int quota, long bytes) {
        head.putQuotasUsed(quota, Math.max(0, head.getQuotasUsedOrDefault(quota, 0) + bytes));
    }

    private static TrixelException refusal(String what) {
        return new TrixelException(
                ErrorCode.DISK_FULL,
                "The disks of too many voters are full (see 'trixel status'), so the catalog takes no %s. Delete or drop data"
                        + " and shorten 'trixel retention', or free space on those disks.",
                what);
    }
}
