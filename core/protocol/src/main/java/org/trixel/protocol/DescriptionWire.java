package org.trixel.protocol;

import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.trixel.model.dataset.FileDescription;
import org.trixel.protocol.v1.DescriptionProto;

/** Converts a {@link FileDescription} to and from the form that the catalog keeps. */
public final class DescriptionWire {
    private DescriptionWire() {}

    public static DescriptionProto encode(FileDescription description) {
        return encode(description, description.facts().keySet(), 0);
    }

    /** @param places where it differs from the description whose key is {@code base} */
    public static DescriptionProto encode(FileDescription description, Collection<String> places, long base) {
        DescriptionProto.Builder proto = DescriptionProto.newBuilder().setBase(base);
        places.forEach(place -> proto.addPlaces(place).addValues(description.at(place)));
        long hash = Hashing.sha256().hashBytes(proto.build().toByteArray()).asLong();
        return proto.setKey(hash | 1).build();
    }

    /** @param byKey finds its base, if it has one */
    public static FileDescription decode(DescriptionProto proto, LongFunction<DescriptionProto> byKey) {
        Map<String, String> facts = new HashMap<>();
        if (proto.getBase() != 0) {
            addTo(facts, byKey.apply(proto.getBase()));
        }
        addTo(facts, proto);
        return FileDescription.of(facts);
    }

    private static void addTo(Map<String, String> facts, DescriptionProto proto) {
        for (int index = 0; index < proto.getPlacesCount(); index++) {
            facts.put(proto.getPlaces(index), proto.getValues(index));
        }
    }
}
