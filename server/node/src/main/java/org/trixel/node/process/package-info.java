/**
 * A node as a process of the operating system: its entry point, its logging, and its report of a crash. Read
 * {@link org.trixel.node.process.NodeProcess} first.
 */
package org.trixel.node.process;
