package org.trixel.piece.codec.value;
import java.util.*; import org.trixel.model.cells.*; import org.trixel.piece.codec.bitmap.*;
class Make { static final boolean STRIPS = Boolean.getBoolean("v5");
 static byte[] block(FrameEncoder e, List<float[]> v, Packing p, CellMask cells, boolean few) { return block(e, v, p, cells, few, STRIPS); }
 static byte[] block(FrameEncoder e, List<float[]> v, Packing p, CellMask cells, boolean few, boolean strips) {
  List<byte[]> frames = new ArrayList<>(); for (float[] f : v) frames.add(e.encode(f, p, cells));
  return ByteAlignedCodes.toBlock(frames, cells, new org.trixel.piece.codec.BlockStyle(few, strips)).join(); } }
