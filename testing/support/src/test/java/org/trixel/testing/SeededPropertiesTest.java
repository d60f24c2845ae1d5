package org.trixel.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.lifecycle.AfterContainer;

@PropertyDefaults(tries = 7)
class SeededPropertiesTest {
    private static final List<Long> FIRST = new ArrayList<>();
    private static final List<Long> SECOND = new ArrayList<>();

    @Property
    void first(@ForAll Random random) {
        FIRST.add(random.nextLong());
    }

    @Property(tries = 7)
    void second(@ForAll Random random) {
        SECOND.add(random.nextLong());
    }

    @AfterContainer
    static void bothDrewTheSame() {
        assertThat(FIRST).hasSize(RandomSearch.tries(7)).doesNotHaveDuplicates().isEqualTo(SECOND);
    }
}
