/**
 * The output of commands: answers as text or JSON, progress and errors. Read {@link org.trixel.cli.terminal.Terminal}
 * first.
 */
package org.trixel.cli.terminal;
