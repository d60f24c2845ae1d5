package org.trixel.job.expression;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.trixel.job.text.JobField;

/**
 * Reads a job's {@code where} and {@code compute} into {@link JobFormulas}, while the job is bound. It refuses too many
 * entries or aggregates, and entries whose names a result file could not hold.
 */
public final class FormulaReader {
    private static final int MAX_ENTRIES = 1000;
    private static final int MAX_AGGREGATES = 1000;
    /** A scan keeps an array of 16 kB for each. */
    private static final int MAX_DISTINCT_STEPS = 4000;

    private static final int MAX_NAME_BYTES = 128;
    /** What NetCDF, and a folder of a Zarr store, can be called. */
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{N}_.+@%()-]*");

    private FormulaReader() {}

    /** Reads a formula that is evaluated for each visit. */
    public static Expression perVisit(JobField field, NameResolver nameResolver) {
        return new ExpressionBuilder(field, nameResolver, List.of()).perVisit();
    }

    /** @param groupKeys the formulas of the job's {@code by} */
    public static JobFormulas read(
            JobField running, JobField where, List<Expression> groupKeys, JobField compute, NameResolver nameResolver) {
        if (compute.members().isEmpty() || compute.members().size() > MAX_ENTRIES) {
            throw compute.refusal("give from 1 to %d entries, as in 'total: sum(rain.rate)'.", MAX_ENTRIES);
        }
        List<Aggregate> aggregates = new ArrayList<>();
        List<ComputeEntry> entries = new ArrayList<>();
        compute.members().forEach((name, field) -> {
            checkName(name, field);
            entries.add(new ComputeEntry(
                    name, field.text(), new ExpressionBuilder(field, nameResolver, aggregates).entry()));
            if (aggregates.size() > MAX_AGGREGATES) {
                throw compute.refusal("there are more than %d aggregates. Split the job.", MAX_AGGREGATES);
            }
        });
        Optional<Expression> condition = where.optional().map(field -> perVisit(field, nameResolver));
        List<RunningValue> values = running.members().values().stream()
                .map(field -> RunningValue.read(field, nameResolver))
                .toList();
        JobFormulas formulas = new JobFormulas(
                nameResolver.loops(),
                nameResolver.selections(),
                nameResolver.loopLabels().differsFromNumbers(),
                values,
                condition,
                groupKeys,
                List.copyOf(aggregates),
                List.copyOf(entries));
        if (formulas.distinctSteps() > MAX_DISTINCT_STEPS) {
            throw compute.refusal(
                    "the formulas have more than %,d different steps in all. Split the job.", MAX_DISTINCT_STEPS);
        }
        return formulas;
    }

    /** Refuses a name that a result file cannot give to a variable or a dimension. */
    public static void checkName(String name, JobField field) {
        if (name.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES
                || !NAME.matcher(name).matches()
                || name.equalsIgnoreCase("zarr.json")
                || !Normalizer.isNormalized(name, Normalizer.Form.NFC)) {
            throw field.refusal(
                    "a result file cannot hold a variable of this name. Use up to %d letters, digits and _.",
                    MAX_NAME_BYTES);
        }
    }
}
