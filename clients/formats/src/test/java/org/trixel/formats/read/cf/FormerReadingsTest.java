package org.trixel.formats.read.cf;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;

class FormerReadingsTest {
    private static final Reading EARLIER = Reading.of(Map.of("reading", "1", "found", "time=time"));

    @Test
    void onlyAMisreadFileIsKeptOutAndOnlyOfAnEarlierDataset() {
        assertThat(doubts(EARLIER, ArrayAttributes.MISREAD))
                .singleElement()
                .asString()
                .contains("it erred. Create");
        assertThat(doubts(EARLIER, "comment")).isEmpty();
        assertThat(doubts(EARLIER.withFound(Reading.RULES, "2"), ArrayAttributes.MISREAD))
                .isEmpty();
        assertThat(doubts(EARLIER.with(ReadingKey.IGNORE, "former-reading"), ArrayAttributes.MISREAD))
                .isEmpty();
    }

    private static List<String> doubts(Reading reading, String attribute) {
        var draft = new ReadingDraft(reading);
        var attributes = new ArrayAttributes(Map.of(attribute, List.of("erred")));
        FormerReadings.check(
                List.of(new FileArray("/", "v", List.of(), attributes, FileArray.Opaque.NOT_NUMBERS)), draft);
        return draft.doubts();
    }
}
