package org.trixel.node.query.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.Progress;

class ChunkResultCacheTest {
    private static final JobId JOB = JobId.random();
    private static final JobFrame FRAME = JobFrame.newBuilder()
            .setProgress(Progress.newBuilder().setFraction(1))
            .build();

    @Test
    void noChunkIsWrittenIntoTheDisksReserve(@TempDir Path folder) throws IOException {
        AtomicBoolean hasRoom = new AtomicBoolean(true);
        ChunkResultCache kept = new ChunkResultCache(folder, hasRoom::get);

        var overtaken = kept.computeOnce(JOB, 0, 0, file -> {
            file.accept(FRAME);
            hasRoom.set(false);
            file.accept(FRAME);
        });
        assertThat(overtaken).isEmpty();
        assertThat(kept.computeOnce(JOB, 0, 1, file -> file.accept(FRAME))).isEmpty();
        assertThat(folder).isEmptyDirectory();

        hasRoom.set(true);
        assertThat(kept.computeOnce(JOB, 0, 2, file -> file.accept(FRAME))).isPresent();
    }
}
