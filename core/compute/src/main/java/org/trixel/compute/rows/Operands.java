package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.LayerSelection;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/** Finds the {@link Operand} behind each of a job's stored values. All formulas of a scan share them. */
final class Operands {
    /** The sheet of a layer, and its other small arrays. Its block is charged with the tile. */
    private static final int BYTES_PER_VALUE = 2 * DecodedLine.BYTES;

    private static final Operand MISSING = new Operand() {
        private final int[] none = new int[COLUMNS];

        @Override
        public boolean mayHaveMissing() {
            return true;
        }

        @Override
        public int[] valid() {
            return none;
        }

        @Override
        public int[] live() {
            return none;
        }

        @Override
        public int[] gaps() {
            return none;
        }

        @Override
        public void write(int[] entries, double[] register) {
            Arrays.fill(register, Double.NaN);
        }
    };

    /** One value's. Which operand serves it depends on the walk. */
    final class Choice implements Supplier<Operand> {
        private final Expression.Value value;
        private final LayerCursor stored = new LayerCursor(walk.line);
        private @Nullable JoinedValues joined;
        private Operand chosen = MISSING;
        private long stamp;

        private Choice(Expression.Value value) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, BYTES_PER_VALUE);
            this.value = value;
        }

        @Override
        public Operand get() {
            if (stamp != walk.stamp) {
                chosen = choose(walk.pass.layerOf(value));
                stamp = walk.stamp;
            }
            return chosen;
        }

        private Operand choose(int layer) {
            if (layer == LayerSelection.NO_LAYER) {
                return MISSING;
            }
            int join = value.join();
            GridPatch patch = join == Expression.Value.DRIVER
                    ? walk.patch
                    : partners.get(join).twinOf(walk, join);
            if (patch != null) {
                stored.enter(patch, layer, walk.pass.steps);
                return stored;
            }
            joined = joined == null ? new JoinedValues(walk, join, partners.get(join), readers) : joined;
            joined.enter(layer);
            return joined;
        }
    }

    private final Walk walk;
    private final List<Partner> partners;
    private final Map<Expression.Value, Choice> choices = new HashMap<>();
    private final PartnerReaders readers = new PartnerReaders();

    Operands(Walk walk, List<Partner> partners) {
        this.walk = walk;
        this.partners = partners;
    }

    Supplier<Operand> of(Expression.Value value) {
        return choices.computeIfAbsent(value, Choice::new);
    }

    void leaveTile() {
        choices.values().forEach(choice -> choice.stored.leave());
        readers.clear();
    }
}
