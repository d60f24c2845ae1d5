package org.trixel.simulation.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

/** The {@link Rewriter} names its targets in strings, so after a rename it would silently leave them as they are. */
class RewriterTest {
    @Test
    void everySubstitutedMethodExistsAndHasASubstitute() throws ClassNotFoundException {
        for (String target : Rewriter.SUBSTITUTED) {
            int dot = target.indexOf('.');
            String method = target.substring(dot + 1);
            assertThat(load(target.substring(0, dot)).getMethods())
                    .as(target)
                    .extracting(Method::getName)
                    .contains(method);
            assertThat(Substitutes.class.getMethods())
                    .extracting(Method::getName)
                    .contains(method);
        }
    }

    @Test
    void theCacheOfPieceHeadersExists() throws ClassNotFoundException {
        assertThat(load(Rewriter.HEADER_CACHE)).isNotNull();
    }

    private static Class<?> load(String internalName) throws ClassNotFoundException {
        return Class.forName(internalName.replace('/', '.'), false, RewriterTest.class.getClassLoader());
    }
}
