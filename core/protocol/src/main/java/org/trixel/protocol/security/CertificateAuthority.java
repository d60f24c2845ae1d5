package org.trixel.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.interfaces.ECKey;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.params.ECPrivateKeyParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.openssl.PEMException;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.trixel.model.file.DurableFiles;

/**
 * A federation's private certificate authority. The operator's tools use it to issue each node's
 * {@link NodeCredentials} for mutual TLS, and the clients' {@link AccessToken}s. Its key stays with the operator: nodes
 * never see it.
 */
public final class CertificateAuthority {
    private static final X500Name NAME = commonName("Trixel federation");
    private static final String KEY_FILE = "authority.key";

    /**
     * Certificates hold at any date, so that no clock can stop a federation. The end is the one that RFC 5280 gives for
     * "no expiry". Nodes are shut out by their names instead, when they are removed.
     */
    private static final Instant VALID_FROM = Instant.parse("1950-01-01T00:00:00Z");

    private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");

    /**
     * Every command checks a signature of this key in a cold JVM, which takes a tenth as long for RSA as for an
     * elliptic curve. Nodes' own keys sign handshakes, in native code, and there the curve is the quicker.
     */
    private static final int RSA_BITS = 3072;

    private static final int LOCAL_RSA_BITS = 2048;

    private static final AlgorithmParameterSpec NODE_KEYS = new ECGenParameterSpec("secp256r1");

    private final PrivateKey key;
    private final byte[] certificate;

    public CertificateAuthority() {
        this(RSA_BITS);
    }

    /** For nodes that listen on loopback alone. Its key is shorter, and takes a quarter as long to find. */
    public static CertificateAuthority forOneMachine() {
        return new CertificateAuthority(LOCAL_RSA_BITS);
    }

    private CertificateAuthority(int bits) {
        KeyPair keys = newKeys("RSA", new RSAKeyGenParameterSpec(bits, RSAKeyGenParameterSpec.F4));
        key = keys.getPrivate();
        certificate = selfSigned(keys.getPublic());
    }

    private CertificateAuthority(PrivateKey key, byte[] certificate) {
        this.key = key;
        this.certificate = certificate;
    }

    private byte[] selfSigned(PublicKey own) {
        return sign(
                NAME,
                own,
                own,
                builder -> builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /**
     * The content of {@code authority.pem}. Strict readers need a key identifier in it, which an early release left out. Tokens
     * pin that release's certificate, so it stays last in the nodes' chains and here, after another for the same name and key.
     */
    private String anchor() throws IOException {
        boolean isComplete =
                new X509CertificateHolder(certificate).getExtension(Extension.subjectKeyIdentifier) != null;
        String pinned = pem("CERTIFICATE", certificate);
        return isComplete ? pinned : pem("CERTIFICATE", selfSigned(keyIn(certificate))) + pinned;
    }

    private static PublicKey keyIn(byte[] certificate) throws IOException {
        return new JcaPEMKeyConverter().getPublicKey(new X509CertificateHolder(certificate).getSubjectPublicKeyInfo());
    }

    /** Reads what {@link #saveTo} wrote. */
    public static CertificateAuthority loadFrom(Path folder) throws IOException {
        try (PemReader reader = new PemReader(Files.newBufferedReader(folder.resolve(KEY_FILE)))) {
            PemObject key = reader.readPemObject();
            PemObject certificate = reader.readPemObject();
            if (key == null || certificate == null) {
                throw new IOException(KEY_FILE + " must hold a key and a certificate");
            }
            return new CertificateAuthority(
                    new JcaPEMKeyConverter().getPrivateKey(PrivateKeyInfo.getInstance(key.getContent())),
                    certificate.getContent());
        } catch (PEMException | IllegalArgumentException e) {
            throw new IOException(KEY_FILE + " holds no usable key", e);
        }
    }

    public void saveTo(Path folder) throws IOException {
        PrivateFolders.write(
                folder.resolve(KEY_FILE), pem("PRIVATE KEY", key.getEncoded()) + pem("CERTIFICATE", certificate));
    }

    /** The line for {@link Revocations} that shuts a node out for good. */
    public String revoke(String node) {
        try {
            Signature signer = Signature.getInstance(signatureAlgorithm(key));
            signer.initSign(key);
            signer.update(Revocations.statementOf(node));
            return node + " " + Base64.getEncoder().encodeToString(signer.sign());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot sign the removal of " + node, e);
        }
    }

    public boolean hasIssued(AccessToken token) {
        return token.authority().equals(PinnedTrust.fingerprint(certificate));
    }

    public AccessToken newToken() {
        return AccessToken.random(PinnedTrust.fingerprint(certificate));
    }

    /**
     * Credentials for this process's own calls, which prove to a node that it has the authority's key. Their key is never
     * stored or sent, so a node that sees them cannot use them.
     */
    public ChannelCredentials credentialsAs(String name) throws IOException {
        KeyPair keys = newKeys("EC", NODE_KEYS);
        byte[] own = sign(
                commonName(name),
                keys.getPublic(),
                keyIn(certificate),
                builder -> builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(false)));
        return TlsChannelCredentials.newBuilder()
                .keyManager(
                        new ByteArrayInputStream(pem("CERTIFICATE", own).getBytes(StandardCharsets.US_ASCII)),
                        new ByteArrayInputStream(
                                pem("PRIVATE KEY", keys.getPrivate().getEncoded())
                                        .getBytes(StandardCharsets.US_ASCII)))
                .trustManager(new PinnedTrust(PinnedTrust.fingerprint(certificate)))
                .build();
    }

    /**
     * Writes a node's credentials into a folder.
     *
     * @param hosts every name or address by which clients and peers reach the node
     */
    public NodeCredentials issue(String node, Collection<String> hosts, Path folder) throws IOException {
        KeyPair nodeKeys = newKeys("EC", NODE_KEYS);
        NodeCredentials files = new NodeCredentials(
                folder.resolve("authority.pem"), folder.resolve(node + ".pem"), folder.resolve(node + ".key"));
        PrivateFolders.create(folder);
        DurableFiles.write(files.authority(), anchor().getBytes(UTF_8));
        DurableFiles.write(
                files.certificate(), chainFor(node, hosts, nodeKeys.getPublic()).getBytes(UTF_8));
        PrivateFolders.write(
                files.key(), pem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
        return files;
    }

    /**
     * Replaces a node's certificate atomically, with one for the key that it has. It does not read the old one, which may be
     * damaged. It brings {@code authority.pem} up to date too.
     */
    public void renew(String node, Collection<String> hosts, NodeCredentials files) throws IOException {
        try (PemReader reader = new PemReader(Files.newBufferedReader(files.authority()))) {
            PemObject known = reader.readPemObject();
            if (known == null || !keyIn(known.getContent()).equals(keyIn(certificate))) {
                throw new IOException(files.authority() + " is of another federation than " + KEY_FILE);
            }
        }
        DurableFiles.write(files.authority(), anchor().getBytes(UTF_8));
        PrivateFolders.write(files.certificate(), chainFor(node, hosts, publicKeyOf(files.key())));
    }

    private static PublicKey publicKeyOf(Path keyFile) throws IOException {
        try (PemReader reader = new PemReader(Files.newBufferedReader(keyFile))) {
            PemObject stored = reader.readPemObject();
            if (stored == null
                    || !(PrivateKeyFactory.createKey(stored.getContent()) instanceof ECPrivateKeyParameters secret)) {
                throw new IOException(keyFile + " holds no node's key");
            }
            var point = secret.getParameters().getG().multiply(secret.getD());
            return new JcaPEMKeyConverter()
                    .getPublicKey(SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(
                            new ECPublicKeyParameters(point, secret.getParameters())));
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw new IOException(keyFile + " holds no usable key", e);
        }
    }

    private String chainFor(String node, Collection<String> hosts, PublicKey nodeKey) throws IOException {
        GeneralName[] names = hosts.stream()
                .distinct()
                .map(host -> new GeneralName(
                        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);

        byte[] nodeCertificate = sign(
                commonName(node),
                nodeKey,
                keyIn(certificate),
                builder -> builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));

        return pem("CERTIFICATE", nodeCertificate) + pem("CERTIFICATE", certificate);
    }

    private interface Extensions {
        void addTo(X509v3CertificateBuilder builder) throws IOException;
    }

    private byte[] sign(X500Name subject, PublicKey subjectKey, PublicKey issuerKey, Extensions extensions) {
        X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                NAME,
                new BigInteger(127, new SecureRandom()),
                Date.from(VALID_FROM),
                Date.from(VALID_UNTIL),
                subject,
                subjectKey);
        try {
            extensions.addTo(builder);
            JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
            builder.addExtension(
                            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            identifiers.createAuthorityKeyIdentifier(issuerKey));
            return builder.build(new JcaContentSignerBuilder(signatureAlgorithm(key)).build(key))
                    .getEncoded();
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("Cannot sign a certificate for " + subject, e);
        }
    }

    /** The authority of a federation that an early release configured has an elliptic curve's key. */
    static String signatureAlgorithm(Key key) {
        return key instanceof ECKey ? "SHA256withECDSA" : "SHA256withRSA";
    }

    private static KeyPair newKeys(String algorithm, AlgorithmParameterSpec parameters) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
            generator.initialize(parameters);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JDK cannot make " + algorithm + " keys", e);
        }
    }

    private static X500Name commonName(String name) {
        return new X500NameBuilder().addRDN(BCStyle.CN, name).build();
    }

    private static String pem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
