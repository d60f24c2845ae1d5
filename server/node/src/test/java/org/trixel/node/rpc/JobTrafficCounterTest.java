package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.trixel.node.auth.AccessRole.PEER;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.UsageCounters;
import org.trixel.protocol.v1.Answer;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.ScanRequest;
import org.trixel.protocol.v1.Usage;

class JobTrafficCounterTest {
    private final FakeNetwork network = new FakeNetwork();
    private final JobTrafficCounter jobTrafficCounter = new JobTrafficCounter(network, "job");
    private final List<JobFrame> sent = new ArrayList<>();

    private static JobFrame.Builder partial(int rawBytes) {
        return JobFrame.newBuilder()
                .setPartial(Answer.newBuilder()
                        .setContent(ByteString.copyFrom(new byte[1000]))
                        .setRawBytes(rawBytes));
    }

    @Test
    void rawCellsNeverLeaveTheSite() {
        assertThatThrownBy(() ->
                        jobTrafficCounter.replyingTo(FakeNetwork.B1, sent::add).accept(partial(8)))
                .isInstanceOf(IllegalStateException.class);
        assertThat(sent).isEmpty();
    }

    @Test
    void aReplyCarriesItsOwnSizeByClassAndDestination() {
        jobTrafficCounter.replyingTo(FakeNetwork.A2, sent::add).accept(partial(600));
        jobTrafficCounter.replyingTo(FakeNetwork.B1, sent::add).accept(partial(0));
        jobTrafficCounter.replyingTo(FakeNetwork.A1, sent::add).accept(partial(600));

        List<Usage> rows =
                sent.stream().map(frame -> frame.getLedger(0).getSent()).toList();
        assertThat(rows.get(0).getWithinSite().getRaw()).isEqualTo(600);
        assertThat(rows.get(0).getWithinSite().getPartial()).isBetween(400L, 420L);
        assertThat(UsageCounters.total(rows.get(0).getCrossSite())).isZero();
        assertThat(rows.get(1).getCrossSite().getPartial()).isBetween(1000L, 1020L);
        assertThat(rows.get(2)).isEqualTo(rows.get(1));
    }

    @Test
    void whatAFailedCallSentIsStillCounted() {
        network.routes.stream(PeersGrpc.getScanMethod(), PEER, (_, _, replies) -> {
            new JobTrafficCounter(network, "job")
                    .replyingTo(FakeNetwork.B1, replies)
                    .accept(partial(0));
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "gone");
        });
        assertThatThrownBy(() -> jobTrafficCounter.ask(
                FakeNetwork.B1, PeersGrpc.getScanMethod(), ScanRequest.getDefaultInstance(), _ -> {}));

        Usage usage = jobTrafficCounter.total();
        assertThat(usage.getCrossSite().getPartial()).isGreaterThan(1000);
        assertThat(usage.getCrossSite().getControl()).isPositive();
    }
}
