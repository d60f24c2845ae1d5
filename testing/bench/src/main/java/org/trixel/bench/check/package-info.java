/**
 * Checks the answers that a benchmark got against the Python reference implementation, after the timing is over. Start
 * at {@code AnswerChecker}.
 */
package org.trixel.bench.check;
