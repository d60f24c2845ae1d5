package org.trixel.job.expression;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.trixel.model.dataset.Variable;

/**
 * Distinct finite numbers in a given order: the values of a loop variable, or the labels of groups by value. Immutable.
 */
public sealed interface NumberSet {
    int ABSENT = -1;

    int size();

    double get(int index);

    /** {@link #ABSENT} unless the number equals a member. */
    int indexOf(double number);

    /** The dimension whose values its members are, in order, if it comes from one or states what they mean. */
    default Optional<Variable.Dimension> labels() {
        return Optional.empty();
    }

    default DoubleStream stream() {
        return IntStream.range(0, size()).mapToDouble(this::get);
    }

    /** Consecutive whole numbers. */
    record Consecutive(double first, int size) implements NumberSet {
        @Override
        public double get(int index) {
            return first + index;
        }

        @Override
        public int indexOf(double number) {
            int index = (int) (number - first);
            return index >= 0 && index < size && get(index) == number ? index : ABSENT;
        }
    }

    /** Any numbers, which are found by binary search. */
    final class Listed implements NumberSet {
        private final double[] members;
        private final double[] sorted;
        private final int[] indexOfRank;
        private final Optional<Variable.Dimension> labels;

        Listed(Variable.Dimension labels) {
            this(labels.values(), Optional.of(labels));
        }

        /** The members must be distinct and finite. */
        Listed(List<Double> numbers, Optional<Variable.Dimension> labels) {
            this.labels = labels;
            members = numbers.stream().mapToDouble(number -> number + 0.0).toArray();
            sorted = Arrays.stream(members).sorted().toArray();
            indexOfRank = new int[members.length];
            for (int index = 0; index < members.length; index++) {
                indexOfRank[Arrays.binarySearch(sorted, members[index])] = index;
            }
        }

        @Override
        public Optional<Variable.Dimension> labels() {
            return labels;
        }

        @Override
        public int size() {
            return members.length;
        }

        @Override
        public double get(int index) {
            return members[index];
        }

        @Override
        public int indexOf(double number) {
            int rank = Arrays.binarySearch(sorted, number + 0.0);
            return rank < 0 ? ABSENT : indexOfRank[rank];
        }
    }
}
