package org.trixel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.model.result.ResultBlock;
import org.trixel.protocol.ResultCompression;
import org.trixel.protocol.ResultWire;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.ResultFrame;

class BlockDecoderTest {
    @Test
    void aChunksBlocksComeInOrderAndBeforeItsEnd() {
        Random random = new Random(1);
        List<Object> sent = new ArrayList<>();
        List<Object> received = new ArrayList<>();
        try (BlockDecoder decoder = new BlockDecoder((frame, block) ->
                received.add(block.isPresent() ? Arrays.deepHashCode(block.get().values()) : frame))) {
            for (int chunk = 0; chunk < 10; chunk++) {
                for (int blocks = random.nextInt(30); blocks > 0; blocks--) {
                    double[][] values = {
                        random.doubles(random.nextInt(1, 16_000)).toArray()
                    };
                    sent.add(Arrays.deepHashCode(values));
                    ResultWire.encode(
                            new ResultBlock.Dense(0, values),
                            ResultCompression.PLANES,
                            block -> decoder.accept(
                                    ResultFrame.newBuilder().setBlock(block).build()));
                }
                ResultFrame end = ResultFrame.newBuilder()
                        .setDone(ChunkDone.newBuilder().setChunk(chunk))
                        .build();
                sent.add(end);
                decoder.accept(end);
                assertThat(received).isEqualTo(sent);
            }
        }
    }
}
