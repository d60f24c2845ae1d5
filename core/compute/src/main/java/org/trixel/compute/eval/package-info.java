/**
 * Evaluates expressions and conditions for many cells or groups at a time. Read {@code ExpressionProgram} first, and
 * then {@code LayerCondition} and {@code RowBitmaps}.
 */
package org.trixel.compute.eval;
