/**
 * The {@code trixel} command line. Read {@link org.trixel.cli.TrixelCommand} first: it lists the subcommands, which are
 * in the packages below this one. {@link org.trixel.cli.TrainingRun} is not a command; the launcher runs it after a
 * build, to record the JVM's AOT cache.
 */
package org.trixel.cli;
