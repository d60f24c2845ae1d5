/**
 * The base classes of the subcommands. Read {@link org.trixel.cli.command.ClientCommand} first: most commands extend
 * it.
 */
package org.trixel.cli.command;
