package org.trixel.formats.read.reading;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A {@link Reading} while a file is being opened: what is settled so far, and the doubts that are not. Doubts are
 * gathered instead of thrown, so that the user sees them all at once.
 */
public final class ReadingDraft {
    private final Set<String> doubts = new LinkedHashSet<>();
    private Reading settled;
    private Reading proposed = Reading.EMPTY;

    public ReadingDraft(Reading given) {
        settled = given;
    }

    public Reading settled() {
        return settled;
    }

    /** With a guess, or {@link Reading#OPEN}, for each doubt. */
    public Reading withProposals() {
        return proposed.over(settled);
    }

    /** Each gives the cause and the choices, and is written to follow "Cannot read FILE: ". */
    public List<String> doubts() {
        return List.copyOf(doubts);
    }

    public void settle(ReadingKey key, String value) {
        settled = settled.with(key, value);
    }

    public void settle(ReadingKey key, Map<String, String> pairs) {
        settled = settled.with(key, pairs);
    }

    /** Keeps a fact of the sample file, to which later files are held. */
    public void note(String name, String value) {
        settled = settled.withFound(name, value);
    }

    /** For a doubt that no entry can be proposed for. */
    public void ask(String doubt) {
        doubts.add(doubt);
    }

    public void ask(String doubt, ReadingKey key, String proposal) {
        doubts.add(doubt);
        proposed = proposed.plus(key, List.of(proposal));
    }

    /**
     * Settles a choice for each variable, or asks for it. A choice that names no variable is for those in doubt, or
     * for all if none is.
     *
     * @param inDoubt the doubts, by the names of their variables
     */
    public void settleEach(ReadingKey key, List<String> variables, Map<String, String> inDoubt) {
        var chosen = new LinkedHashMap<String, String>();
        Set<String> named = settled.pairs(key).keySet();
        for (String variable : variables) {
            Optional<String> choice = settled.choiceFor(key, variable);
            String doubt = inDoubt.get(variable);
            if (choice.isEmpty() && doubt != null) {
                ask(doubt, key, Reading.asItem(variable) + "=" + Reading.OPEN);
            } else if (doubt != null || inDoubt.isEmpty() || named.contains(Reading.asItem(variable))) {
                choice.ifPresent(given -> chosen.put(variable, given));
            }
        }
        settle(key, chosen);
    }
}
