package org.trixel.job.text;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.FormatMethod;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.YieldPoint;

/**
 * A node of the parsed text of a job: a scalar, a list, a map, or nothing if its key is absent. It knows its path, such
 * as {@code join.cloud.km}, so that its {@link #refusal} tells the author where the mistake is. Asking for the wrong
 * kind of content refuses the job.
 *
 * <p>Scalars are kept as written, so that YAML's guesses at types (is {@code on} a boolean? is {@code 010} octal?)
 * never change a job.
 */
public final class JobField {
    private static final Pattern NUMBER = Pattern.compile("[+-]?(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?\\d++)?");

    private final String path;
    /** A string, a list or map of fields, or null. */
    private final @Nullable Object content;

    JobField(String path, @Nullable Object content) {
        this.path = path;
        this.content = content;
    }

    public boolean isPresent() {
        return content != null;
    }

    /** A copy of its members, made of plain maps, lists and text. */
    public Map<String, Object> toMap() {
        return new LinkedHashMap<>(Maps.transformValues(members(), JobField::toPlain));
    }

    private Object toPlain() {
        return isSingleValue()
                ? text()
                : isList() ? items().stream().map(JobField::toPlain).toList() : toMap();
    }

    public boolean isList() {
        return content instanceof List;
    }

    public boolean isSingleValue() {
        return content instanceof String;
    }

    public boolean isNumber() {
        return content instanceof String text && NUMBER.matcher(text).matches();
    }

    public Optional<JobField> optional() {
        return isPresent() ? Optional.of(this) : Optional.empty();
    }

    /** @param advice what to write here */
    public JobField required(String advice) {
        if (!isPresent()) {
            throw refusal("this is missing. %s", advice);
        }
        return this;
    }

    public JobField get(String key) {
        return members().getOrDefault(key, new JobField(pathTo(path, key), null));
    }

    /** In the order written. An absent field has none. */
    @SuppressWarnings("unchecked")
    public Map<String, JobField> members() {
        if (content != null && !(content instanceof Map)) {
            throw refusal("expected keys and values, as in {key: value}, but found %s.", describe());
        }
        return content == null ? Map.of() : (Map<String, JobField>) content;
    }

    /** Refuses any other key. */
    public JobField withKeys(String... known) {
        for (String key : members().keySet()) {
            YieldPoint.offer();
            if (!List.of(known).contains(key)) {
                throw refusal("the key '%s' is unknown. Use only %s.", key, String.join(", ", known));
            }
        }
        return this;
    }

    @SuppressWarnings("unchecked")
    public List<JobField> items() {
        if (!(content instanceof List)) {
            throw refusal("expected a list, as in [a, b], but found %s.", describe());
        }
        return (List<JobField>) content;
    }

    public String text() {
        if (!(content instanceof String text)) {
            throw refusal("expected a single value, but found %s.", describe());
        }
        return text;
    }

    public double number() {
        if (!NUMBER.matcher(text()).matches() || Double.isInfinite(Double.parseDouble(text()))) {
            throw refusal("expected a number, but found %s.", describe());
        }
        return Double.parseDouble(text());
    }

    public double number(int min, int max) {
        double number = number();
        if (number < min || number > max) {
            throw refusal("expected a number from %d to %d, but found %s.", min, max, describe());
        }
        return number;
    }

    public int wholeNumber(int min, int max) {
        double number = number(min, max);
        if (number != Math.rint(number)) {
            throw refusal("expected a whole number, but found %s.", describe());
        }
        return (int) number;
    }

    public String oneOf(String... choices) {
        if (!List.of(choices).contains(text())) {
            throw refusal("%s is unknown. Use one of %s.", describe(), String.join(", ", choices));
        }
        return text();
    }

    /** Applies a parser to the text, and says of its refusals where they arose. */
    public <T> T parsed(Function<String, T> parser) {
        String text = text();
        try {
            return parser.apply(text);
        } catch (TrixelException e) {
            throw refusal("%s", e.getMessage()).causedBy(e);
        }
    }

    @FormatMethod
    public TrixelException refusal(String format, @Nullable Object... arguments) {
        String place = path.isEmpty() ? "the job" : "the job's '" + path + "'";
        return new TrixelException(ErrorCode.BAD_JOB, "In %s: %s", place, format.formatted(arguments));
    }

    static String pathTo(String parent, String key) {
        return parent.isEmpty() ? key : parent + "." + key;
    }

    private String describe() {
        return switch (content) {
            case null -> "nothing";
            case String text -> "'" + Ascii.truncate(text, 80, "...") + "'";
            case List<?> _ -> "a list";
            default -> "keys and values";
        };
    }
}
