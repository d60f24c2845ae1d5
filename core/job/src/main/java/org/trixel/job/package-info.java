/**
 * The job language: parses a job's text into a {@link JobSpec}, and binds that to datasets as a {@link Job}. It says
 * what is to be computed, and reads no cells. Start at {@link Job}; docs/reference/jobs.md describes the language.
 */
package org.trixel.job;
