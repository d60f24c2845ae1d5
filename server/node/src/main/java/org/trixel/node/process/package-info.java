/**
 * A node as a process of the operating system: its logging, and its report of a crash. Read
 * {@link org.trixel.node.process.Logging} first.
 */
package org.trixel.node.process;
