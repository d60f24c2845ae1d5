package org.trixel.job.group;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.NumberSet;
import org.trixel.model.dataset.Variable;

/** One line of a job's {@code by}: a dimension of the result, along which visits are sorted by a formula's value. */
public sealed interface ValueAxis {
    int NONE = NumberSet.ABSENT;

    String name();

    Expression key();

    int length();

    /** {@link #NONE} if the value is missing, or in no group. */
    int indexOf(double value);

    double[] labels();

    /** Its name and its labels, with what they mean. */
    default Variable.Dimension dimension() {
        return new Variable.Dimension(name(), Doubles.asList(labels()));
    }

    /** A group for each member of a set. */
    record Members(String name, Expression key, NumberSet set) implements ValueAxis {
        @Override
        public int length() {
            return set.size();
        }

        @Override
        public int indexOf(double value) {
            return set.indexOf(value);
        }

        @Override
        public double[] labels() {
            return set.stream().toArray();
        }

        @Override
        public Variable.Dimension dimension() {
            return set.labels().map(labels -> labels.named(name)).orElseGet(ValueAxis.super::dimension);
        }
    }

    /** A group between each two rising edges, which holds the lower and is labelled by it. No edge is minus zero. */
    record Bins(String name, Expression key, double[] edges) implements ValueAxis {
        @Override
        public int length() {
            return edges.length - 1;
        }

        @Override
        public int indexOf(double value) {
            int found = Arrays.binarySearch(edges, value + 0.0);
            int bin = found >= 0 ? found : -found - 2;
            return bin < length() ? bin : NONE;
        }

        @Override
        public double[] labels() {
            return Arrays.copyOf(edges, length());
        }
    }
}
