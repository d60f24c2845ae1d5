/**
 * The operating system's side of a local cluster: background processes and ports. Read
 * {@link org.trixel.cluster.process.DaemonProcess} first.
 */
package org.trixel.cluster.process;
