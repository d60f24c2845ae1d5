package org.trixel.protocol;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.protocol.v1.AttributeProto;

/** Converts attributes to protobuf messages and back. A value is text, a number, or a list of several numbers. */
public final class AttributeWire {
    private AttributeWire() {}

    public static List<AttributeProto> encode(Map<String, Object> attributes) {
        return attributes.entrySet().stream()
                .map(attribute -> encode(attribute.getKey(), attribute.getValue()))
                .toList();
    }

    public static Map<String, Object> decode(List<AttributeProto> messages) {
        Map<String, Object> attributes = new LinkedHashMap<>();
        for (AttributeProto message : messages) {
            List<Number> numbers =
                    List.copyOf(message.getIntegersCount() > 0 ? message.getIntegersList() : message.getNumbersList());
            attributes.put(
                    message.getName(),
                    switch (numbers.size()) {
                        case 0 -> message.getText();
                        case 1 -> numbers.getFirst();
                        default -> numbers;
                    });
        }
        return Collections.unmodifiableMap(attributes);
    }

    private static AttributeProto encode(String name, Object value) {
        AttributeProto.Builder message = AttributeProto.newBuilder().setName(name);
        for (Object item : value instanceof List<?> items ? items : List.of(value)) {
            switch (item) {
                case Double number -> message.addNumbers(number);
                case Number whole -> message.addIntegers(whole.longValue());
                default -> message.setText(item.toString());
            }
        }
        return message.build();
    }
}
