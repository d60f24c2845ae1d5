package org.trixel.protocol.security;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * Fails a handshake with a node that is among the {@link Revocations}. To avoid that node's address would not be enough:
 * its certificate names its host, which a member may share, or have taken over.
 */
public final class PeerTrust extends PKIXCertPathChecker {
    private final Revocations revocations;

    private PeerTrust(Revocations revocations) {
        this.revocations = revocations;
    }

    /** The JDK's own checks of a chain and its host against the authority, and this one. */
    public static TrustManager managerFor(Revocations revocations) {
        try {
            var parameters = new PKIXBuilderParameters(Set.of(new TrustAnchor(revocations.authority(), null)), null);
            parameters.setRevocationEnabled(false);
            parameters.addCertPathChecker(new PeerTrust(revocations));
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(new CertPathTrustManagerParameters(parameters));
            return factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JDK cannot check certificates", e);
        }
    }

    @Override
    public void check(Certificate certificate, Collection<String> unresolvedExtensions)
            throws CertPathValidatorException {
        String name = TlsContexts.nameOf(((X509Certificate) certificate).getSubjectX500Principal());
        if (revocations.contains(name)) {
            throw new CertPathValidatorException("it has the key of " + name + ", which was removed");
        }
    }

    @Override
    public void init(boolean forward) {}

    @Override
    public boolean isForwardCheckingSupported() {
        return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
        return Set.of();
    }
}
