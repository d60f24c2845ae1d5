/**
 * Loads the JDK's Vector API, and switches hot loops from their scalar fallbacks to SIMD code once the JIT has
 * optimised that code. The loops themselves lie beside their callers, in the codecs and in {@code compute}. Read
 * {@link VectorKernels} first.
 */
package org.trixel.piece.simd;
