/** Reads a job's YAML or JSON into a tree whose errors say where the mistake is. Start at {@link JobField}. */
package org.trixel.job.text;
