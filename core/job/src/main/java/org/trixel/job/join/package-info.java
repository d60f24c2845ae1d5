/** A job's joins: how the partners of a driving cell are chosen, by position and by time. Start at {@link Join}. */
package org.trixel.job.join;
