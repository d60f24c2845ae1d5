package org.trixel.formats.read.cf;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;

/**
 * Puts a later file's pressure levels in its dataset's order, and under its dataset's name for them. ERA5's were
 * {@code level}, from the top down, until 2024, and have been {@code pressure_level}, from the ground up, since.
 *
 * @param variables as the file is to describe them
 * @param fileLayers for each of their layers, its index in the file's own order
 */
record LevelOrder(List<Variable> variables, List<Integer> fileLayers) {

    static LevelOrder of(List<Variable> inFile, Optional<Schema> dataset) {
        var variables = new ArrayList<Variable>();
        var fileLayers = new ArrayList<Integer>();
        for (Variable own : inFile) {
            int first = fileLayers.size();
            Optional<List<Variable.Dimension>> wanted = dataset.flatMap(schema -> schema.variable(own.name()))
                    .map(Variable::dimensions)
                    .filter(dimensions -> areSamePressures(dimensions, own.dimensions()));
            if (wanted.isPresent()) {
                List<Double> levels = own.dimensions().getFirst().values();
                wanted.get().getFirst().values().forEach(level -> fileLayers.add(first + levels.indexOf(level)));
                variables.add(new Variable(own.name(), own.units(), wanted.get(), own.scalars(), own.sampling()));
            } else {
                IntStream.range(first, first + own.layerCount()).forEach(fileLayers::add);
                variables.add(own);
            }
        }
        return new LevelOrder(List.copyOf(variables), fileLayers);
    }

    private static boolean areSamePressures(List<Variable.Dimension> wanted, List<Variable.Dimension> found) {
        if (wanted.size() != 1 || found.size() != 1) {
            return false;
        }
        Variable.Dimension one = wanted.getFirst();
        Variable.Dimension other = found.getFirst();
        Set<Double> levels = Set.copyOf(one.values());
        return one.meaning().matches("h?Pa")
                && one.meaning().equals(other.meaning())
                && levels.size() == one.values().size()
                && levels.size() == other.values().size()
                && levels.equals(Set.copyOf(other.values()));
    }
}
