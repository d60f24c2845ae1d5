package org.trixel.testing;

import net.jqwik.api.AfterFailureMode;
import net.jqwik.api.lifecycle.AroundPropertyHook;
import net.jqwik.api.lifecycle.PropagationMode;
import net.jqwik.api.lifecycle.PropertyAttributes;
import net.jqwik.api.lifecycle.PropertyExecutionResult;
import net.jqwik.api.lifecycle.PropertyExecutor;
import net.jqwik.api.lifecycle.PropertyLifecycleContext;

/**
 * A jqwik lifecycle hook that gives every property the seed and the effort of {@link RandomSearch}, since jqwik has no
 * setting for a default seed. jqwik loads it as a service, so no test needs to name it.
 */
public final class SeededProperties implements AroundPropertyHook {
    private static final int JQWIK_DEFAULT_TRIES = 1000;

    @Override
    public PropertyExecutionResult aroundProperty(PropertyLifecycleContext context, PropertyExecutor property)
            throws Throwable {
        if (context.targetMethod().getParameterCount() == 0) {
            return property.execute();
        }
        PropertyAttributes attributes = context.attributes();
        attributes.setSeed(attributes.seed().orElse(String.valueOf(RandomSearch.SEED)));
        attributes.setTries(RandomSearch.tries(attributes.tries().orElse(JQWIK_DEFAULT_TRIES)));
        // By default a run would start with the sample that failed in the run before.
        attributes.setAfterFailure(AfterFailureMode.PREVIOUS_SEED);
        return property.execute();
    }

    @Override
    public PropagationMode propagateTo() {
        return PropagationMode.ALL_DESCENDANTS;
    }

    /** Runs inside {@code @PropertyDefaults}, which has 10, so as to see its tries. */
    @Override
    public int aroundPropertyProximity() {
        return 20;
    }
}
