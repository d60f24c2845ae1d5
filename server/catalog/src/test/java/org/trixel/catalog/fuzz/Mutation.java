package org.trixel.catalog.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.v1.Command;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.Tiling;
import org.trixel.protocol.v1.TimeRangeProto;

/**
 * One change to one field of a command. Fields are found by the descriptors, so new ones are fuzzed unasked.
 *
 * @param path through the last element of each repeated field on the way
 */
record Mutation(List<FieldDescriptor> path, Operator operator) {
    private static final List<Long> EDGES = List.of(
            0L,
            1L,
            -1L,
            127L,
            4096L,
            (1L << 18) - 1,
            (1L << 31) - 1,
            1L << 40,
            1L << 60,
            -(1L << 60),
            Long.MAX_VALUE,
            Long.MIN_VALUE);

    enum Operator {
        LENGTHEN(field -> field.getJavaType() == JavaType.STRING || field.getJavaType() == JavaType.BYTE_STRING),
        REPEAT(FieldDescriptor::isRepeated),
        /** Repeats with ever later numbers, names and times. */
        COUNT_ON(FieldDescriptor::isRepeated),
        ADD_EMPTY(field -> field.isRepeated() && field.getJavaType() == JavaType.MESSAGE),
        SET_TO_EDGE(
                field -> List.of(JavaType.INT, JavaType.LONG, JavaType.DOUBLE).contains(field.getJavaType())),
        ADD_UNKNOWN(field -> field.getJavaType() == JavaType.MESSAGE),
        CLEAR(_ -> true);

        @SuppressWarnings("ImmutableEnumChecker") // None of them has a state.
        private final Predicate<FieldDescriptor> suits;

        Operator(Predicate<FieldDescriptor> suits) {
            this.suits = suits;
        }
    }

    /** Each field's come after those of the fields within it. */
    static List<Mutation> enlarging(Command command) {
        return within(command, List.of(), List.of(Operator.LENGTHEN, Operator.REPEAT, Operator.COUNT_ON));
    }

    static List<Mutation> corrupting(Command command) {
        return within(
                command,
                List.of(),
                List.of(Operator.ADD_EMPTY, Operator.SET_TO_EDGE, Operator.ADD_UNKNOWN, Operator.CLEAR));
    }

    boolean isWithin(Mutation other) {
        return path.size() >= other.path.size()
                && path.subList(0, other.path.size()).equals(other.path);
    }

    /** @param size about how many bytes it adds, if any; it also picks an edge */
    Command applyTo(Command command, int size) {
        return (Command) change(command, 0, size);
    }

    private static List<Mutation> within(Message message, List<FieldDescriptor> above, List<Operator> operators) {
        List<Mutation> mutations = new ArrayList<>();
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            boolean isSet = field.isRepeated() ? message.getRepeatedFieldCount(field) > 0 : message.hasField(field);
            if (isSet || !(field.isRepeated() || field.hasPresence())) {
                List<FieldDescriptor> path =
                        Stream.concat(above.stream(), Stream.of(field)).toList();
                if (last(message, field) instanceof Message inner) {
                    mutations.addAll(within(inner, path, operators));
                }
                operators.stream()
                        .filter(operator -> operator.suits.test(field))
                        .forEach(operator -> mutations.add(new Mutation(path, operator)));
            }
        }
        return mutations;
    }

    private Message change(Message message, int depth, int size) {
        FieldDescriptor field = path.get(depth);
        if (field.isRepeated() && message.getRepeatedFieldCount(field) == 0) {
            return message;
        }
        Message.Builder changed = message.toBuilder();
        Object value = last(message, field);
        if (depth + 1 < path.size()) {
            return setLast(changed, field, change((Message) value, depth + 1, size))
                    .build();
        }
        switch (operator) {
            case LENGTHEN ->
                setLast(
                        changed,
                        field,
                        value instanceof String text ? text + "x".repeat(size) : ByteString.copyFrom(new byte[size]));
            case REPEAT -> append(changed, field, value, size / wireBytes(value));
            case COUNT_ON -> {
                // These are objects of their own, which must fit the fuzzer's heap.
                for (int count = Math.min(size / (wireBytes(value) + 8), 1 << 16), step = 1; step <= count; step++) {
                    changed.addRepeatedField(field, later(value, step));
                }
            }
            case ADD_EMPTY -> append(changed, field, ((Message) value).getDefaultInstanceForType(), size / 2);
            case SET_TO_EDGE -> setLast(changed, field, numberLike(value, EDGES.get(size % EDGES.size())));
            case ADD_UNKNOWN -> setLast(changed, field, withUnknownField((Message) value, size));
            case CLEAR -> changed.clearField(field);
        }
        return changed.build();
    }

    private static void append(Message.Builder message, FieldDescriptor field, Object value, int count) {
        for (int copy = 0; copy < Math.min(count, 1 << 23); copy++) {
            message.addRepeatedField(field, value);
        }
    }

    private static Object later(Object value, int step) {
        long millis = step * Tiling.DEFAULT.bucketMillis();
        return switch (value) {
            // The state machine skips a job whose id is not valid, so many jobs need many valid ids.
            case String text
            when JobId.isValid(text) ->
                text.substring(0, 28) + "%08x".formatted(Integer.parseUnsignedInt(text.substring(28), 16) + step);
            case String text -> text + step;
            case Number number -> numberLike(number, number.longValue() + step);
            case TimeRangeProto range ->
                range.toBuilder()
                        .setStart(range.getStart() + millis)
                        .setEnd(range.getEnd() + millis)
                        .build();
            case Message message -> {
                Message.Builder moved = message.toBuilder();
                message.getAllFields().keySet().stream()
                        .filter(field -> field.getJavaType() == JavaType.MESSAGE
                                || List.of("id", "name", "key").contains(field.getName()))
                        .forEach(field -> moveAll(moved, field, step));
                yield moved.build();
            }
            default -> value;
        };
    }

    private static void moveAll(Message.Builder message, FieldDescriptor field, int step) {
        if (message.getField(field) instanceof List<?> elements) {
            message.setField(
                    field,
                    elements.stream().map(element -> later(element, step)).toList());
        } else {
            message.setField(field, later(message.getField(field), step));
        }
    }

    private static Object numberLike(Object like, long number) {
        return switch (like) {
            case Integer _ -> Integer.valueOf(Math.clamp(number, Integer.MIN_VALUE, Integer.MAX_VALUE));
            case Double _ -> Double.valueOf(number == Long.MIN_VALUE ? Double.NaN : (double) number);
            default -> Long.valueOf(number);
        };
    }

    private static Message withUnknownField(Message message, int size) {
        UnknownFieldSet.Field field = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(ByteString.copyFrom(new byte[size]))
                .build();
        return message.toBuilder()
                .mergeUnknownFields(
                        UnknownFieldSet.newBuilder().addField(999, field).build())
                .build();
    }

    private static int wireBytes(Object value) {
        return switch (value) {
            case Message message -> message.getSerializedSize() + 2;
            case String text -> text.length() + 2;
            case Integer _ -> 2;
            default -> Long.BYTES;
        };
    }

    private static Object last(Message message, FieldDescriptor field) {
        return field.isRepeated()
                ? message.getRepeatedField(field, message.getRepeatedFieldCount(field) - 1)
                : message.getField(field);
    }

    private static Message.Builder setLast(Message.Builder message, FieldDescriptor field, Object value) {
        return field.isRepeated()
                ? message.setRepeatedField(field, message.getRepeatedFieldCount(field) - 1, value)
                : message.setField(field, value);
    }

    @Override
    public String toString() {
        return operator + " " + path.stream().map(FieldDescriptor::getName).collect(Collectors.joining("."));
    }
}
