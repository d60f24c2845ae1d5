package org.trixel.catalog.raft.workarounds;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Primitives;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/** Reflection on what Ratis keeps private. A member that an upgrade has renamed gives a {@link LinkageError}. */
final class RatisInternals {
    private RatisInternals() {}

    /** A field that is never null. */
    static Object get(Object owner, String name) {
        try {
            return requireNonNull(field(owner, name).get(owner));
        } catch (ReflectiveOperationException e) {
            throw missing(name, e);
        }
    }

    /** What Ratis keeps for one role, such as a follower's timer. Empty in the other roles. */
    static Optional<Object> roleState(RaftServer.Division division, String name) {
        return Optional.ofNullable(((AtomicReference<?>) get(get(division, "role"), name)).get());
    }

    static void set(Object owner, String name, Object value) {
        try {
            field(owner, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw missing(name, e);
        }
    }

    /** @throws IllegalStateException with whatever the method throws as its cause */
    static @Nullable Object call(Object owner, String name, @Nullable Object... arguments) {
        try {
            Method method = Arrays.stream(owner.getClass().getDeclaredMethods())
                    .filter(declared -> declared.getName().equals(name) && accepts(declared, arguments))
                    .findFirst()
                    .orElseThrow(NoSuchMethodException::new);
            method.setAccessible(true);
            return method.invoke(owner, arguments);
        } catch (InvocationTargetException e) {
            throw new IllegalStateException("Ratis failed in " + name, e.getCause());
        } catch (ReflectiveOperationException e) {
            throw missing(name, e);
        }
    }

    private static boolean accepts(Method method, @Nullable Object[] arguments) {
        Class<?>[] types = method.getParameterTypes();
        return types.length == arguments.length
                && IntStream.range(0, types.length)
                        .allMatch(at -> arguments[at] == null
                                || Primitives.wrap(types[at]).isInstance(arguments[at]));
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static LinkageError missing(String name, ReflectiveOperationException cause) {
        return new LinkageError("This version of Ratis has no " + name, cause);
    }
}
