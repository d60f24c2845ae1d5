/**
 * The formulas of a job's {@code where} and {@code compute}: their parser, syntax tree and meaning. Start at
 * {@link Expression} and {@link Aggregate}.
 */
package org.trixel.job.expression;
