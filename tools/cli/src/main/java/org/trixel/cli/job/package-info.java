/**
 * The commands that explain, submit and run jobs, and save their results. Read {@link org.trixel.cli.job.RunCommand}
 * first.
 */
package org.trixel.cli.job;
