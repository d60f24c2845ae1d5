package org.trixel.protocol.security;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * An HMAC-SHA-256 key that all nodes of a federation share, and no client knows. With it one node seals a statement,
 * which a client can carry to another node but not alter. Thread-safe.
 */
public final class SealKey {
    private final HashFunction hmac;

    public SealKey(byte[] secret) {
        hmac = Hashing.hmacSha256(secret);
    }

    /** Reads what {@link CertificateAuthority#issue} wrote. */
    public static SealKey read(Path file) throws IOException {
        String text = Files.readString(file).strip();
        if (!text.matches("[0-9a-f]{64}")) {
            throw new IOException(file + " must hold 64 hexadecimal digits. Copy it from another node.");
        }
        return new SealKey(HexFormat.of().parseHex(text));
    }

    public ByteString sign(ByteString message) {
        Hasher hasher = hmac.newHasher();
        message.asReadOnlyByteBufferList().forEach(hasher::putBytes);
        return ByteString.copyFrom(hasher.hash().asBytes());
    }

    /** Takes the same time however much of the MAC is right. */
    public boolean hasSigned(ByteString message, ByteString mac) {
        return MessageDigest.isEqual(sign(message).toByteArray(), mac.toByteArray());
    }
}
