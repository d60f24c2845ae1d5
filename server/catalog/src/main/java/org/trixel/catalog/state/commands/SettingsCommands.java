package org.trixel.catalog.state.commands;

import java.time.Duration;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.HealingSettings;
import org.trixel.protocol.v1.SplitSettingsProto;

/**
 * Applies changes to the settings of compaction, splitting and healing, by optimistic concurrency control: a change names the
 * entry of the log as of which its client saw them, so that one which comes late cannot undo a newer one. One that names
 * no entry is neither checked nor noted.
 */
final class SettingsCommands {
    private static final Duration MAX_QUIET = Duration.ofDays(365);
    private static final Duration MAX_REPLACE_AFTER = Duration.ofDays(365);
    private static final double MIN_REPAIR_MBIT = 0.001;
    private static final int MAX_REPAIR_MBIT = 10_000_000;

    private SettingsCommands() {}

    static long setCompaction(StateTransition transition, CompactionSettings change) {
        if (change.getQuietMillis() < 0 || change.getQuietMillis() > MAX_QUIET.toMillis()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--quiet must be from 0s to %dd.", MAX_QUIET.toDays());
        }
        if (change.hasMany() && change.getMany() < 2) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--many must be 2 or more, not %d.", change.getMany());
        }
        CompactionSettings.Builder settings =
                transition.head().getCompactionBuilder().getSettingsBuilder();
        long lastSet = settings.getLogIndex();
        settings.mergeFrom(change);
        if (change.hasLogIndex()) {
            checkNotLate("compaction", change.getLogIndex(), lastSet);
            settings.setLogIndex(transition.head().getIndex());
        }
        return transition.head().getVersion();
    }

    static long setSplitting(StateTransition transition, SplitSettingsProto change) {
        SplitSettingsProto.Builder settings = transition.head().getSplittingBuilder();
        long lastSet = settings.getLogIndex();
        SplitSettings.check(settings.mergeFrom(change).build());
        if (change.hasLogIndex()) {
            checkNotLate("splitting", change.getLogIndex(), lastSet);
            settings.setLogIndex(transition.head().getIndex());
        }
        return 0;
    }

    static long setHealing(StateTransition transition, HealingSettings change) {
        if (change.getReplaceAfterMillis() < 0 || change.getReplaceAfterMillis() > MAX_REPLACE_AFTER.toMillis()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "--replace-after must be from 0s to %dd.", MAX_REPLACE_AFTER.toDays());
        }
        double mbit = change.getRepairMbit();
        if (mbit != 0 && !(mbit >= MIN_REPAIR_MBIT && mbit <= MAX_REPAIR_MBIT)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "--repair-mbit must be from %s to %d, not %s.",
                    MIN_REPAIR_MBIT,
                    MAX_REPAIR_MBIT,
                    mbit);
        }
        HealingSettings.Builder settings = transition.head().getHealingBuilder();
        checkNotLate("healing", change.getLogIndex(), settings.getLogIndex());
        settings.mergeFrom(change).setLogIndex(transition.head().getIndex());
        return 0;
    }

    private static void checkNotLate(String subject, long seen, long lastSet) {
        if (seen < lastSet) {
            throw new TrixelException(
                    ErrorCode.WRITE_CONFLICT,
                    "The settings were changed meanwhile. See 'trixel %s', and repeat the command if need be.",
                    subject);
        }
    }
}
