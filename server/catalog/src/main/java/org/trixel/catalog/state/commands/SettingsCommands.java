package org.trixel.catalog.state.commands;

import java.time.Duration;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.SplitSettingsProto;

/**
 * Applies changes to the settings of compaction and of splitting, by compare-and-set: a change names how often they had
 * been set, so that one which comes late cannot undo a newer one. One that names no count is neither checked nor counted.
 */
final class SettingsCommands {
    private static final Duration MAX_QUIET = Duration.ofDays(365);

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
        long changes = settings.getChanges();
        settings.mergeFrom(change);
        if (change.hasChanges()) {
            settings.setChanges(count("compaction", changes, change.getChanges()));
        }
        return transition.head().getVersion();
    }

    static long setSplitting(StateTransition transition, SplitSettingsProto change) {
        SplitSettingsProto.Builder settings = transition.head().getSplittingBuilder();
        long changes = settings.getChanges();
        SplitSettings.check(settings.mergeFrom(change).build());
        if (change.hasChanges()) {
            settings.setChanges(count("splitting", changes, change.getChanges()));
        }
        return 0;
    }

    /** A replica that missed a count, under code that kept none, agrees with the others again after the next change. */
    private static long count(String subject, long changes, long seen) {
        if (seen < changes) {
            throw new TrixelException(
                    ErrorCode.WRITE_CONFLICT,
                    "The settings were changed meanwhile. See 'trixel %s', and repeat the command if need be.",
                    subject);
        }
        return seen + 1;
    }
}
