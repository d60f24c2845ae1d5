package org.trixel.compute.reuse;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import org.trixel.job.expression.Expression;
import org.trixel.mesh.Trixel;
import org.trixel.model.time.TimeRange;

/** Content addressing. Users choose what is hashed, and share the summaries, so the hash is a cryptographic one. */
public final class SummaryKeys {
    private SummaryKeys() {}

    public static Hasher newHasher() {
        return Hashing.sha256().newHasher();
    }

    /** Of lists and maps, in their order, and of anything whose {@code toString} says all about it. */
    public static HashCode of(Object... parts) {
        return put(List.of(parts), newHasher()).hash();
    }

    private static Hasher put(Object part, Hasher hasher) {
        switch (part) {
            case Map<?, ?> map -> {
                hasher.putChar('M').putInt(map.size());
                map.forEach((key, value) -> put(value, put(key, hasher)));
            }
            case List<?> list -> {
                hasher.putChar('L').putInt(list.size());
                list.forEach(item -> put(item, hasher));
            }
            case HashCode hash -> hasher.putChar('H').putInt(hash.bits()).putBytes(hash.asBytes());
            case TimeRange(long start, long end) ->
                hasher.putChar('T').putLong(start).putLong(end);
            default -> {
                String text = part.toString();
                hasher.putChar('S').putInt(text.length()).putUnencodedChars(text);
            }
        }
        return hasher;
    }

    /** @param slice names the work, the times and the content, which all trixels share */
    static HashCode at(HashCode slice, Trixel trixel) {
        return newHasher().putBytes(slice.asBytes()).putLong(trixel.id()).hash();
    }

    /** The same for formulas that differ only in their aliases. */
    static String describe(Expression formula) {
        String head = switch (formula) {
            case Expression.Value value -> "Value " + value.join() + " " + value.layer();
            case Expression.Constant _, Expression.Input _ -> formula.toString();
            case Expression.Unary unary -> unary.operator().name();
            case Expression.Binary binary -> binary.operator().name();
            case Expression.If _ -> "If";
            case Expression.Bits _ -> "Bits";
        };
        return head + Lists.transform(formula.operands(), SummaryKeys::describe);
    }
}
