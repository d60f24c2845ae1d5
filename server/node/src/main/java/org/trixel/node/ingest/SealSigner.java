package org.trixel.node.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.piece.verify.BatchContents;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.ParsedSize;
import org.trixel.protocol.security.SealKey;
import org.trixel.protocol.v1.Seal;
import org.trixel.protocol.v1.SealStatement;

/**
 * Signs and verifies seals. A seal is a statement, under an HMAC whose key only nodes have, of what a coordinator found
 * in a bulk loader's parcel and which nodes stored it. Like a signed cookie, it is carried by the loader to the node
 * that commits, so nodes keep no state for an ingest and need not ask each other. Thread-safe.
 */
record SealSigner(SealKey key) {
    static TrixelException refusal(String why) {
        return new TrixelException(
                ErrorCode.BAD_MANIFEST,
                "The ingest cannot commit: %s. Update the loader, or unset TRIXEL_LOADER_TOKEN, so that the node cuts"
                        + " the cells.",
                why);
    }

    Seal seal(BatchId batch, SealStatement statement) {
        ByteString bytes = statement.toByteString();
        return Seal.newBuilder()
                .setBatch(ModelWire.encode(batch))
                .setStatement(bytes)
                .setMac(key.sign(signedPart(batch, bytes)))
                .build();
    }

    /**
     * Verifies the seals, and passes on one merged statement for each of their batches, in order of batch number. Only
     * one statement is in memory at a time.
     */
    void open(List<Seal> seals, BiConsumer<BatchId, SealStatement> use) {
        Map<BatchId, List<Seal>> byBatch =
                new TreeMap<>(Comparator.comparing(BatchId::ingest).thenComparingInt(BatchId::number));
        for (Seal seal : seals) {
            BatchId batch = batchOf(seal);
            byBatch.computeIfAbsent(batch, _ -> new ArrayList<>()).add(seal);
        }
        byBatch.forEach((batch, its) -> use.accept(batch, merge(its)));
    }

    /** The heap that a seal's statement takes once it is parsed. */
    long heapBytesOf(Seal seal) {
        try {
            return ParsedSize.of(
                    SealStatement.getDescriptor(), seal.getStatement().newInput());
        } catch (IOException _) {
            throw altered();
        }
    }

    private BatchId batchOf(Seal seal) {
        BatchId batch = ModelWire.decode(seal.getBatch());
        if (!key.hasSigned(signedPart(batch, seal.getStatement()), seal.getMac())) {
            throw altered();
        }
        return batch;
    }

    private static TrixelException altered() {
        return refusal("a seal was altered, or is not from a node with this node's 'seal_key'");
    }

    private static SealStatement merge(List<Seal> seals) {
        SealStatement first = statementOf(seals.getFirst());
        if (seals.size() == 1) {
            return first;
        }
        SealStatementBuilder merged = new SealStatementBuilder(first.getCut(), new BatchContents());
        seals.forEach(seal -> merged.add(statementOf(seal)));
        return merged.build();
    }

    private static ByteString signedPart(BatchId batch, ByteString statement) {
        return ByteString.copyFromUtf8(batch.ingest() + " " + batch.number() + "\n")
                .concat(statement);
    }

    private static SealStatement statementOf(Seal seal) {
        try {
            return SealStatement.parseFrom(seal.getStatement());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A node sealed a statement that cannot be read", e);
        }
    }
}
