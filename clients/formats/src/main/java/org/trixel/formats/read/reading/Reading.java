package org.trixel.formats.read.reading;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.model.dataset.Restart;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Recurrence;

/**
 * How a dataset's files become cells. {@code dataset create} completes it from a sample file, and the catalog keeps it
 * as the dataset's reader options. Immutable.
 */
public record Reading(Map<ReadingKey, String> entries) {
    public static final Reading EMPTY = new Reading(Map.of());

    /** Stands, in a draft, for a choice that the user has yet to make. */
    public static final String OPEN = "?";

    /** Under this name it is {@link #found} which release's rules a dataset was created with: 2 for 0.3, 3 for 0.4, and 4 for 0.5. */
    public static final String RULES = "rules";

    public static final String PRESENT_RULES = "4";

    private static final Splitter ITEMS = Splitter.on(',').trimResults().omitEmptyStrings();

    /** Refuses unknown keys, unknown choices and open ones. */
    public static Reading of(Map<String, String> options) {
        var entries = new EnumMap<ReadingKey, String>(ReadingKey.class);
        options.forEach((name, value) -> entries.put(ReadingKey.named(name), value.strip()));
        var reading = new Reading(entries);
        entries.keySet().forEach(reading::check);
        return reading;
    }

    public Map<String, String> toMap() {
        var options = new TreeMap<String, String>();
        entries.forEach((key, value) -> options.put(key.toString(), value));
        return options;
    }

    public Optional<String> get(ReadingKey key) {
        return Optional.ofNullable(entries.get(key));
    }

    public boolean has(ReadingKey key) {
        return entries.containsKey(key);
    }

    public boolean says(ReadingKey key, String value) {
        return value.equals(entries.get(key));
    }

    public List<String> items(ReadingKey key) {
        return ITEMS.splitToList(entries.getOrDefault(key, ""));
    }

    /** The items of the form {@code name=value}. Of two with one name, the later counts. */
    public Map<String, String> pairs(ReadingKey key) {
        var pairs = new LinkedHashMap<String, String>();
        for (String item : items(key)) {
            if (item.contains("=")) {
                pairs.put(item.substring(0, item.lastIndexOf('=')).strip(), valueOf(item));
            }
        }
        return pairs;
    }

    /** The choice that names no variable. */
    public Optional<String> generalChoice(ReadingKey key) {
        return items(key).stream().filter(item -> !item.contains("=")).findFirst();
    }

    public Optional<String> choiceFor(ReadingKey key, String variable) {
        return Optional.ofNullable(pairs(key).get(asItem(variable))).or(() -> generalChoice(key));
    }

    /** A file's name for something, without the signs that separate items. */
    public static String asItem(String name) {
        return name.replace(',', '_').replace('=', '_').strip();
    }

    /** An empty value removes the entry. */
    public Reading with(ReadingKey key, String value) {
        var changed = new EnumMap<ReadingKey, String>(ReadingKey.class);
        changed.putAll(entries);
        changed.compute(key, (_, _) -> value.isEmpty() ? null : value);
        return new Reading(changed);
    }

    public Reading with(ReadingKey key, Map<String, String> pairs) {
        return with(
                key,
                pairs.entrySet().stream()
                        .map(pair -> asItem(pair.getKey()) + "=" + asItem(pair.getValue()))
                        .collect(Collectors.joining(",")));
    }

    /** What was noted of the sample file under this name. */
    public Optional<String> found(String name) {
        return Optional.ofNullable(pairs(ReadingKey.FOUND).get(asItem(name)));
    }

    /** 1 for a dataset of release 0.2 or earlier. */
    public int rules() {
        return found(RULES).map(Ints::tryParse).orElse(1);
    }

    public Reading withFound(String name, String value) {
        Map<String, String> found = pairs(ReadingKey.FOUND);
        found.put(asItem(name), value);
        return with(ReadingKey.FOUND, found);
    }

    Reading plus(ReadingKey key, List<String> more) {
        return with(
                key,
                Stream.concat(items(key).stream(), more.stream()).distinct().collect(Collectors.joining(",")));
    }

    /** These entries, and those of another reading that they do not contradict. */
    public Reading over(Reading base) {
        boolean givesTime = has(ReadingKey.TIME) || has(ReadingKey.TIME_IN_NAME) || says(ReadingKey.TIMELESS, "true");
        Reading merged = givesTime ? base.withoutTime() : base;
        for (var entry : entries.entrySet()) {
            ReadingKey key = entry.getKey();
            merged = switch (key.kind()) {
                case TEXT, CHOICE -> merged.with(key, entry.getValue());
                case LIST -> merged.plus(key, items(key));
                case CHOICE_BY_VARIABLE -> {
                    Map<String, String> earlier = merged.pairs(key);
                    generalChoice(key).ifPresent(choice -> earlier.replaceAll((_, _) -> choice));
                    yield (generalChoice(key).isPresent() ? merged.with(key, earlier) : merged).plus(key, items(key));
                }
            };
        }
        return merged;
    }

    private Reading withoutTime() {
        Map<String, String> found = pairs(ReadingKey.FOUND);
        found.remove(ReadingKey.TIME.toString());
        return with(ReadingKey.TIME, "")
                .with(ReadingKey.TIME_IN_NAME, "")
                .with(ReadingKey.TIMELESS, "")
                .with(ReadingKey.FOUND, found);
    }

    /** A choice for a mistyped name would otherwise be passed over in silence. */
    public void checkVariablesAreAmong(List<String> names) {
        Set<String> known = names.stream().map(Reading::asItem).collect(Collectors.toSet());
        for (ReadingKey key : entries.keySet()) {
            for (String name : pairs(key).keySet()) {
                if (key.kind() == ReadingKey.Kind.CHOICE_BY_VARIABLE && !known.contains(name)) {
                    throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "Option '%s' names '%s', which the file lacks. Name a variable, without its group.",
                            key,
                            name);
                }
            }
        }
    }

    /** A line for each stored entry, for people. It takes any keys, since another client may have stored them. */
    public static List<String> describe(Map<String, String> options) {
        var rest = new TreeMap<>(options);
        rest.remove(ReadingKey.READING.toString());
        String found = Objects.requireNonNullElse(rest.remove(ReadingKey.FOUND.toString()), "");
        return Stream.of(EMPTY.with(ReadingKey.FOUND, found).pairs(ReadingKey.FOUND), rest)
                .flatMap(some -> some.entrySet().stream())
                .filter(entry -> !entry.getKey().equals(RULES))
                .map(entry -> entry.getKey() + ": " + entry.getValue())
                .toList();
    }

    private void check(ReadingKey key) {
        String value = entries.getOrDefault(key, "");
        List<String> chosen = key.kind() == ReadingKey.Kind.CHOICE_BY_VARIABLE
                ? items(key).stream().map(Reading::valueOf).toList()
                : List.of(value);
        if (value.isEmpty()
                || key == ReadingKey.UNEXPLAINED
                || chosen.contains(OPEN)
                || !(key.choices().isEmpty() || key.choices().containsAll(chosen))) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Option '%s' is '%s'. %s", key, value, key.help());
        }
        switch (key) {
            case RESTART -> Restart.parse(value);
            case PERIOD -> Recurrence.parse(value);
            default -> {}
        }
    }

    private static String valueOf(String item) {
        return item.substring(item.lastIndexOf('=') + 1).strip();
    }
}
