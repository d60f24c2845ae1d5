package org.trixel.catalog.state.limits;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.ParsedSize;

/**
 * Serialises a {@link Command} into a {@link Proposal} for the log, and back, checking its size and its
 * {@link CommandLimits} both ways. Large commands are compressed, since the leader sends each to every voter.
 */
public final class ProposalCodec {
    /** The largest command as it lies in the log, after any compression. */
    public static final int MAX_PACKED_BYTES = 8 << 20;
    /** The largest command before it is compressed. */
    public static final int MAX_BYTES = 32 << 20;

    private static final int GZIP_FROM_BYTES = 16 << 10;

    /** A command may quote a peer's message. What the proposer does not know of that would stop it in the log. */
    private static final Parser<Command> KNOWN_FIELDS = DiscardUnknownFieldsParser.wrap(Command.parser());

    private static final class GzipAtLevel extends GZIPOutputStream {
        GzipAtLevel(OutputStream target, int level) throws IOException {
            super(target, 1 << 16);
            def.setLevel(level);
        }
    }

    private ProposalCodec() {}

    /**
     * Refuses here what every node would refuse whatever its state, so that it never enters the log.
     *
     * @throws TrixelException {@code LIMIT_EXCEEDED} if the command is too large, or {@code BAD_ARGUMENT}
     */
    public static Proposal pack(Command command) {
        int size = command.getSerializedSize();
        if (size > MAX_BYTES) {
            throw tooLarge(command, size, "", MAX_BYTES);
        }
        ByteString bytes = command.toByteString();
        try {
            EntryBudget budget = new EntryBudget(/* residentBytes= */ 0);
            budget.setKind(command.getKindCase());
            chargeParsing(bytes, budget);
            CommandLimits.check(command, budget);
            if (needsOf(bytes).unknownPart().isPresent()) {
                bytes = KNOWN_FIELDS.parseFrom(bytes).toByteString();
                checkArgument(
                        needsOf(bytes).unknownPart().isEmpty(), "it has a choice that this release does not know");
            }
        } catch (IOException | IllegalArgumentException e) {
            throw malformed(e);
        }
        boolean gzipped = size >= GZIP_FROM_BYTES;
        // A job's user waits for this, and its regions gain little from more effort.
        ByteString packed = gzipped
                ? gzip(bytes, command.hasConfirm() ? Deflater.BEST_SPEED : Deflater.DEFAULT_COMPRESSION)
                : bytes;
        if (packed.size() > MAX_PACKED_BYTES && command.hasConfirm()) {
            packed = gzip(bytes, Deflater.DEFAULT_COMPRESSION);
        }
        if (packed.size() > MAX_PACKED_BYTES) {
            throw tooLarge(command, packed.size(), " once compressed", MAX_PACKED_BYTES);
        }
        return Proposal.newBuilder()
                .setId(ByteString.copyFromUtf8(UUID.randomUUID().toString()))
                .setCommand(packed)
                .setGzipped(gzipped)
                .build();
    }

    /** Whether a leader of this release may append it. One that would stop the leader's own replica would stop its like too. */
    public static boolean isKnown(Proposal proposal) {
        try {
            return FormatGate.needsOf(proposal.toBuilder().clearCommand().build())
                            .unknownPart()
                            .isEmpty()
                    && needsOf(bytesOf(proposal)).unknownPart().isEmpty();
        } catch (IOException _) {
            // Every replica refuses it.
            return true;
        }
    }

    /**
     * Checks all that {@link #pack} did again, since the log is what every node must survive.
     *
     * @param format the catalog's. A node of format 6 may pass on a newer peer's fields, and then ignores them. So must all.
     * @throws UnknownEntry if the command has a part that this release does not know
     */
    public static Command unpack(Proposal proposal, int format, EntryBudget budget) {
        try {
            ByteString bytes = bytesOf(proposal);
            FormatGate.Needs needs = needsOf(bytes);
            needs.checkKnown();
            chargeParsing(bytes, budget);
            Command command = Command.parseFrom(bytes);
            if (needs.format() > format) {
                command = FormatGate.cutTo(format, command);
            }
            budget.setKind(command.getKindCase());
            CommandLimits.check(command, budget);
            return command;
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    /** The nodes that a proposal would remove. It parses no other kind of command. */
    public static List<String> leavers(Proposal proposal) {
        List<String> nodes = new ArrayList<>();
        try {
            CodedInputStream fields = bytesOf(proposal).newCodedInput();
            for (int tag; (tag = fields.readTag()) != 0; ) {
                if (WireFormat.getTagFieldNumber(tag) == Command.LEAVE_FIELD_NUMBER
                        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                    nodes.addAll(Command.Leave.parseFrom(fields.readBytes()).getNodesList());
                } else {
                    fields.skipField(tag);
                }
            }
        } catch (IOException _) {
            // Every replica refuses it.
        }
        return nodes;
    }

    public static TrixelException malformed(Exception cause) {
        return new TrixelException(ErrorCode.BAD_ARGUMENT, "The request is malformed: %s.", cause.getMessage())
                .causedBy(cause);
    }

    private static ByteString bytesOf(Proposal proposal) throws IOException {
        ByteString bytes = proposal.getGzipped() ? gunzip(proposal.getCommand()) : proposal.getCommand();
        if (bytes.size() > MAX_BYTES) {
            throw new IOException("it is too large");
        }
        return bytes;
    }

    private static FormatGate.Needs needsOf(ByteString command) throws IOException {
        return FormatGate.needsOf(Command.getDescriptor(), command);
    }

    private static void chargeParsing(ByteString command, EntryBudget budget) throws IOException {
        budget.chargeRead(command.size());
        budget.chargeHeap(command.size() + ParsedSize.of(Command.getDescriptor(), command.newInput()));
    }

    private static ByteString gzip(ByteString command, int level) {
        ByteString.Output packed = ByteString.newOutput();
        try (OutputStream bytes = new GzipAtLevel(packed, level)) {
            command.writeTo(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteString();
    }

    private static ByteString gunzip(ByteString packed) throws IOException {
        try (InputStream bytes = new GZIPInputStream(packed.newInput())) {
            return ByteString.readFrom(ByteStreams.limit(bytes, MAX_BYTES + 1));
        }
    }

    private static TrixelException tooLarge(Command command, int size, String form, int limit) {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "The catalog would have to record %.1f MiB%s, and takes %d MiB at once. %s",
                size / (double) (1 << 20),
                form,
                limit >> 20,
                EntryBudget.remedyFor(command.getKindCase()));
    }
}
