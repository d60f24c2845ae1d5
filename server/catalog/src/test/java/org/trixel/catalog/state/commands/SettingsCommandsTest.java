package org.trixel.catalog.state.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.state.TestLog;
import org.trixel.catalog.v1.Command;
import org.trixel.model.error.ErrorCode;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.SplitSettingsProto;

/** A change of settings that comes late, or twice, undoes no newer one. */
class SettingsCommandsTest {
    private TestLog log;

    @BeforeEach
    void open(@TempDir Path folder) {
        log = new TestLog(folder);
    }

    @AfterEach
    void close() {
        log.close();
    }

    @Test
    void aLateChangeDoesNotTurnCompactionOnAgain() {
        Command.Builder repeated = compaction(true);
        log.append(repeated);
        Command.Builder late = compaction(true);
        log.append(compaction(false));

        assertConflicts(repeated);
        assertConflicts(late);
        assertThat(log.replica.head().getCompaction().getSettings().getEnabled())
                .isFalse();
    }

    @Test
    void aLateChangeDoesNotUndoOneThatLeftSplittingAsItWas() {
        Command.Builder late = splitting(false);
        log.append(splitting(true));

        assertConflicts(late);
        assertThat(log.view.splitting().isOn()).isTrue();
        log.append(splitting(false));
        assertThat(log.view.splitting().isOn()).isFalse();
    }

    /** Older code drops the field. The clients of such a replica must still name what the others accept. */
    @Test
    void aReplicaThatTookAChangeUnderOlderCodeAgreesOnTheNext(@TempDir Path folder) {
        try (TestLog older = new TestLog(folder)) {
            Command.Builder first = compaction(true);
            log.append(first);
            first.getConfigureCompactionBuilder().clearLogIndex();
            older.append(first);
            Command.Builder next = compaction(false);
            next.getConfigureCompactionBuilder().setLogIndex(older.view.index());

            log.append(next);
            older.append(next);

            assertThat(older.replica.head().getCompaction())
                    .isEqualTo(log.replica.head().getCompaction());
        }
    }

    private Command.Builder compaction(boolean isOn) {
        return Command.newBuilder()
                .setConfigureCompaction(
                        CompactionSettings.newBuilder().setEnabled(isOn).setLogIndex(log.view.index()));
    }

    private Command.Builder splitting(boolean isOn) {
        return Command.newBuilder()
                .setSplitting(SplitSettingsProto.newBuilder().setOn(isOn).setLogIndex(log.view.index()));
    }

    private void assertConflicts(Command.Builder command) {
        assertThatThrownBy(() -> log.append(command)).hasFieldOrPropertyWithValue("code", ErrorCode.WRITE_CONFLICT);
    }
}
