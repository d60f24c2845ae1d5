/** Evaluates expressions for many cells or groups at a time. */
package org.trixel.compute.eval;
