package org.trixel.catalog.state.limits;

import com.google.protobuf.ByteString;
import java.util.UUID;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Proposal;

/**
 * The classes of a multilevel feedback queue for log entries. What a command costs depends on the state that it meets,
 * so nobody knows it beforehand. A proposal therefore declares a class, which limits its {@link EntryBudget}, and by
 * which the leader admits it ({@code ProposalAdmission}). An entry that needs more changes nothing, and
 * {@code CommandWriter} proposes it again in the next class.
 */
public final class CostClasses {
    /** Some milliseconds: a shared write of jobs, or an ingest of a few dozen global steps. */
    private static final long MAX_SMALL_STEPS = 1 << 18;

    /** About a tenth of a second. */
    private static final long MAX_MEDIUM_STEPS = 1 << 22;

    /**
     * A guess, which only saves tries. A manifest expands into many rows, and other commands are stored as they are.
     */
    private static final int STEPS_A_MANIFEST_BYTE = 4;

    /** The outcome of an entry that needed more work than its class allows. Never of one in the largest class. */
    public static final class ClassExceeded extends RuntimeException {
        ClassExceeded() {
            super("The entry needs a larger class", null, false, false);
        }
    }

    private CostClasses() {}

    /** Packs a command in the smallest class that it is likely to fit. */
    public static Proposal firstTry(Command command) {
        return ProposalCodec.pack(command).toBuilder()
                .setCostClass(guess(command))
                .build();
    }

    /**
     * The same command in the next class. It has a new id, so that the outcome of a late duplicate of the last try is
     * not taken for its own.
     */
    public static Proposal nextTry(Proposal exceeded) {
        return exceeded.toBuilder()
                .setId(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
                .setCostClass(exceeded.getCostClass() == CostClass.SMALL ? CostClass.MEDIUM : CostClass.LARGE)
                .build();
    }

    static long maxSteps(CostClass costClass) {
        return switch (costClass) {
            case SMALL -> MAX_SMALL_STEPS;
            case MEDIUM, ADMINISTRATIVE -> MAX_MEDIUM_STEPS;
            case LARGE, UNRECOGNIZED -> EntryBudget.MAX_STEPS;
        };
    }

    private static CostClass guess(Command command) {
        long bytes = command.getSerializedSize();
        long steps = command.hasCommit() || command.hasStagePage() ? STEPS_A_MANIFEST_BYTE * bytes : bytes / 2;
        if (steps > MAX_MEDIUM_STEPS) {
            return CostClass.LARGE;
        }
        return switch (command.getKindCase()) {
            // These walk over all datasets, or over the store's marks of removed rows, which no meter sees.
            case CREATE, DROP, BEGIN_WIDENING, FINISH_WIDENING -> CostClass.ADMINISTRATIVE;
            case DELETE -> command.getDelete().hasSteps() ? CostClass.ADMINISTRATIVE : CostClass.SMALL;
            // It does as much as its class allows.
            case COLLECT -> CostClass.MEDIUM;
            // Each does tens of milliseconds of work, and many follow one another.
            case COMMIT_PAGES, ADVANCE_PAGES -> CostClass.MEDIUM;
            default -> steps > MAX_SMALL_STEPS ? CostClass.MEDIUM : CostClass.SMALL;
        };
    }
}
