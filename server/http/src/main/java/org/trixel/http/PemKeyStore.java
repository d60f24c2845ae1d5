package org.trixel.http;

import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Reads a certificate chain and its key from PEM files, as certificate authorities hand them out, into a key store. */
final class PemKeyStore {
    private PemKeyStore() {}

    /** The store has an empty password. The two files may be the same. */
    static KeyStore read(Path certificate, Path key) {
        try {
            Certificate[] chain = readChain(certificate);
            PrivateKey secret = readKey(key);
            checkPair(secret, chain[0]);
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setKeyEntry("http", secret, new char[0], chain);
            return store;
        } catch (IOException | GeneralSecurityException | IllegalStateException e) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "The HTTP port cannot use %s and %s: %s. Give PEM files: the node's certificate followed by"
                                    + " those of its issuers, and its key without a password.",
                            certificate,
                            key,
                            e instanceof FileSystemException ? e : e.getMessage())
                    .causedBy(e);
        }
    }

    private static Certificate[] readChain(Path file) throws IOException, GeneralSecurityException {
        List<Certificate> chain = new ArrayList<>();
        for (Object each : objectsIn(file)) {
            if (each instanceof X509CertificateHolder certificate) {
                chain.add(new JcaX509CertificateConverter().getCertificate(certificate));
            }
        }
        if (chain.isEmpty()) {
            throw new IOException("there is no certificate");
        }
        return chain.toArray(Certificate[]::new);
    }

    private static PrivateKey readKey(Path file) throws IOException {
        for (Object each : objectsIn(file)) {
            if ((each instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : each) instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter()
                        .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
                        .getPrivateKey(key);
            }
        }
        throw new IOException("there is no key, or it has a password");
    }

    private static List<Object> objectsIn(Path file) throws IOException {
        List<Object> objects = new ArrayList<>();
        // An editor may have put a byte order mark before the first line.
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
        try (PEMParser parser = new PEMParser(new StringReader(text))) {
            for (Object each = parser.readObject(); each != null; each = parser.readObject()) {
                objects.add(each);
            }
        }
        return objects;
    }

    /** Otherwise every handshake would fail, and only the callers would hear of it. */
    private static void checkPair(PrivateKey key, Certificate certificate)
            throws GeneralSecurityException, IOException {
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new IOException("the key is not that of the first certificate");
        }
    }
}
