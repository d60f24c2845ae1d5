package org.trixel.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.ingest.VerifierWarmUp.MAX_DATASETS;
import static org.trixel.node.ingest.VerifierWarmUp.MIN_SAMPLE_BYTES;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.CutProto;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.TilePiece;

class VerifierWarmUpTest {
    private final List<String> warmedUp = new ArrayList<>();

    @Test
    void onlyALoadersFirstLargeParcelOfADatasetWarmsUpTheVerifier() {
        VerifierWarmUp warmUp = new VerifierWarmUp(this::note, Runnable::run);

        warmUp.offer(parcel("small", MIN_SAMPLE_BYTES / 2));
        warmUp.offer(parcel("streamed", MIN_SAMPLE_BYTES).toBuilder()
                .clearVerifiedCut()
                .build());
        warmUp.offer(parcel("rain", MIN_SAMPLE_BYTES));
        warmUp.offer(parcel("rain", MIN_SAMPLE_BYTES));

        assertThat(warmedUp).containsExactly("rain");
    }

    @Test
    void aParcelThatComesDuringAWarmUpIsNotKeptAndItsDatasetGetsALaterTurn() {
        List<Runnable> started = new ArrayList<>();
        VerifierWarmUp warmUp = new VerifierWarmUp(this::note, started::add);

        warmUp.offer(parcel("rain", MIN_SAMPLE_BYTES));
        warmUp.offer(parcel("cloud", MIN_SAMPLE_BYTES));
        assertThat(started).hasSize(1);
        started.getLast().run();
        warmUp.offer(parcel("cloud", MIN_SAMPLE_BYTES));
        started.getLast().run();

        assertThat(warmedUp).containsExactly("rain", "cloud");
    }

    @Test
    void warmUpsAreLimitedEvenIfEachFails() {
        VerifierWarmUp warmUp = new VerifierWarmUp(
                sample -> {
                    note(sample);
                    throw new TrixelException(ErrorCode.OVERLOADED, "No room.");
                },
                Runnable::run);

        for (int dataset = 0; dataset < 2 * MAX_DATASETS; dataset++) {
            warmUp.offer(parcel("dataset" + dataset, MIN_SAMPLE_BYTES));
        }

        assertThat(warmedUp).hasSize(MAX_DATASETS);
    }

    private void note(Parcel sample) {
        warmedUp.add(sample.getVerifiedCut().getDataset());
    }

    private static Parcel parcel(String dataset, int bytes) {
        return Parcel.newBuilder()
                .setVerifiedCut(CutProto.newBuilder().setDataset(dataset))
                .addPieces(TilePiece.newBuilder().setPiece(ByteString.copyFrom(new byte[bytes])))
                .build();
    }
}
