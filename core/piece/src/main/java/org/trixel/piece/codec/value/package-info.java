/**
 * Lossless encoding of values, one <i>frame</i> (a layer of a patch at one step) at a time. {@link ValueCoding} maps
 * numbers to whole codes, and {@link PackedCodes} bit-packs those. Read {@link FrameEncoder} first, and then
 * {@link FrameReader}.
 */
package org.trixel.piece.codec.value;
