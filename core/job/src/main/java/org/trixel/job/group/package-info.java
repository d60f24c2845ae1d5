/**
 * A job's groups in time and space, and the chunks in which its result is computed. Start at {@link Grouping}, then
 * {@link Chunk}.
 */
package org.trixel.job.group;
