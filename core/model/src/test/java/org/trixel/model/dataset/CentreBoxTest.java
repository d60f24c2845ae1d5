package org.trixel.model.dataset;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;

class CentreBoxTest {
    @Property(tries = 300)
    void holdsEveryLongitudeOfEveryBox(
            @ForAll @Size(min = 1, max = 4) List<@IntRange(min = -180_000_000, max = 179_999_999) Integer> wests,
            @ForAll @IntRange(min = 1, max = 360_000_000) int width) {
        CentreBox.Builder builder = new CentreBox.Builder();
        wests.forEach(west -> builder.add(Box.eastwardFrom(0, 1, west, width)));
        CentreBox box = builder.build().orElseThrow();

        for (int west : wests) {
            for (long part = 0; part <= 100; part++) {
                int longitude = Microdegrees.wrap(west + (int) ((width - 1) * part / 100));
                assertThat(Microdegrees.eastward(box.west(), longitude))
                        .isLessThanOrEqualTo(Microdegrees.eastward(box.west(), box.east()));
            }
        }
    }
}
