/**
 * Loading many files with one command: finding them, checking their headers in parallel, and committing them a group at
 * a time, so that a load can be repeated and stores only what is new. Start at {@code ArchiveLoad}.
 */
package org.trixel.cli.archive;
