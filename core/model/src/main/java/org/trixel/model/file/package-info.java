/**
 * The two rules for files that must not be lost: an error is not absence ({@link FileStatus}), and nothing is saved until
 * it is synced ({@link DurableFiles}).
 */
package org.trixel.model.file;
