package org.trixel.protocol;

import static java.util.Objects.requireNonNullElse;

/** The release of Trixel that this code belongs to. */
public final class Release {
    /** From the jar's manifest, which classes that run outside a jar lack. */
    public static final String NAME =
            requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unpackaged");

    private Release() {}
}
