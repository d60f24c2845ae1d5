/** A job's id, and its result as a client receives it: a layout, then blocks of values. Start at {@link ResultSink}. */
package org.trixel.model.result;
