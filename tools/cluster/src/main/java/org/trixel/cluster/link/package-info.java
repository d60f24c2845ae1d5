/**
 * Emulates slow and broken wide-area links between the sites of a local cluster, without root rights and without the
 * nodes' knowledge. Read {@link org.trixel.cluster.link.LinkEmulator} first.
 */
package org.trixel.cluster.link;
