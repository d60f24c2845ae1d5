package org.trixel.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.catalog.Samples;
import org.trixel.model.federation.Federation;

class SeatPlanTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1     | 2       | {a=1}           | true
            1     | 3       | {a=3}           | true
            5     | 5 5 1   | {a=5}           | true
            5     | 5 5 3   | {a=5, b=5, c=3} | true
            3 3 3 | 4 3 3   | {a=3, b=3, c=3} | true
            3 3 3 | 5 5 4   | {a=3, b=3, c=3} | true
            3 3 3 | 6 5 5   | {a=5, b=5, c=5} | true
            4 4 4 | 3 4 4   | {a=3, b=4, c=4} | true
            5 5 5 | 5 5 5 9 | {a=5, b=5, c=5} | true
            5 5 5 | 5 4 5 5 | {a=5, c=5, d=5} | true
            5 5 5 | 9 4 9 4 | {a=5, b=4, c=5} | false
            1 1 1 | 9 9     | {a=5, b=5}      | false
            1 1 1 | 2 1 0 1 | {a=1, b=1, d=1} | true
            3 3 3 | 5 3 0 3 | {a=3, b=3, d=3} | true
            3     | 2       | {a=2}           | false
            """)
    void seatsChangeOnlyToKeepOrStrengthenTheRule(String initialMembers, String active, String seats, boolean isKept) {
        SeatPlan plan = SeatPlan.of(InitialVoters.of(federation(initialMembers)));
        assertThat(plan.next(federation(active)).seatsBySite()).hasToString(seats);
        assertThat(plan.canBeKeptBy(federation(active))).isEqualTo(isKept);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1     | 1 2 1   | {a=1, b=1, c=1}
            3     | 3 1 1   | {a=1, b=1, c=1}
            5     | 5 5 1   | {a=5}
            5     | 5 3 3   | {a=3, b=3, c=3}
            5     | 5 5 5   | {a=5, b=5, c=5}
            1 1 1 | 5 3 3   | {a=3, b=3, c=3}
            3 3 3 | 5 5 4   | {a=3, b=3, c=3}
            5 5 5 | 5 4 5 5 | {a=5, c=5, d=5}
            """)
    void nodesGoWithoutASeatIfThatGivesAStrongerRule(String initialMembers, String active, String seats) {
        SeatPlan plan = SeatPlan.of(InitialVoters.of(federation(initialMembers)));
        SeatPlan strongest = plan.strongest(federation(active));
        assertThat(strongest.seatsBySite()).hasToString(seats);
        assertThat(strongest.next(federation(active))).isEqualTo(strongest);
    }

    private static Federation federation(String sizes) {
        return Samples.federation(
                Stream.of(sizes.split(" ")).mapToInt(Integer::parseInt).toArray());
    }
}
