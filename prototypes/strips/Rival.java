import java.nio.file.*; import java.util.*;
public class Rival implements java.util.function.Function<String, Runnable> {
  public Runnable apply(String n) {
    Bench.data = Path.of("/tmp/blocks/data"); Bench.work = Path.of("/tmp/blocks/pw"); if (Layer.FINE[0] == null) Layer.cutTiles();
    Layer.Rows rows = new Layer.Rows(); int[] keep = new int[Layer.STRIDE], live = new int[Layer.STRIDE/16];
    String[] p = n.split("/"); Layer l = Bench.layer(p[0], p[1], p[1].equals("mask") ? Layer.COARSE : Layer.FINE);
    return () -> { for (int tile = 0; tile < 32; tile++) for (int per = 0; per < Layer.PERIODS; per++) for (int pl = 0; pl < l.planes; pl++) { rows.start(l, tile, per, pl);
          for (int y = 0; y < rows.shape.rows(); y++) { rows.next(pl == 0 ? keep : null); Arrays.fill(live, -1); rows.decode(live); } rows.close(); } };
  }
}
