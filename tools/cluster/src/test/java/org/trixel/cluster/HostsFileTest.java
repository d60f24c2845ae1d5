package org.trixel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;

class HostsFileTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "oslo 127.0.0.1\nlima b.example\noslo ::1",
                "\uFEFF# ours\r\n\r\n  oslo\t127.0.0.1 # old\r\nlima \u00A0 b.example\r\noslo [::1]:7400\r\n",
                "site host\noslo 127.0.0.1\nlima b.example\nsite host\noslo ::1",
                "\uFEFFSite Name,IP Address,\n\"oslo\",\"127.0.0.1\",\nlima, b.example,\n,,\noslo,::1,",
                "rack,site,host,note\n1,oslo,127.0.0.1,\n,lima,b.example,new\n3,oslo,::1,",
                "Hostname;Location\n127.0.0.1;oslo\nb.example;lima\n::1;oslo"
            })
    void readsTheSameMachinesHoweverTheListWasSaved(String text) {
        assertThat(read(text))
                .containsExactly(
                        new Member("oslo-1", "oslo", "127.0.0.1", 7400, 7401),
                        new Member("lima-1", "lima", "b.example", 7400, 7401),
                        new Member("oslo-2", "oslo", "::1", 7400, 7401));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "oslo a rack=r1\nlima b\noslo c rack=A/3 # new",
                "oslo,a,rack=r1\nlima,b,\noslo,c,rack=A/3",
                "Rack Name;site;host\nr1;oslo;a\n;lima;b\nA/3;oslo;c"
            })
    void aHostMayNameARack(String text) {
        assertThat(federation(text).racksByName()).isEqualTo(Map.of("oslo-1", "r1", "oslo-2", "A/3"));
    }

    @Test
    void aHostMayHaveItsOwnPort() {
        assertThat(read("oslo 127.0.0.1:7654")).containsExactly(new Member("oslo-1", "oslo", "127.0.0.1", 7654, 7655));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '>', textBlock = """
            Oslo a/lima b/oslo c > line 3
            new-york a/New_York b > new-york
            oslo a/lima A. > twice
            oslo ::1/lima 0::0:1 > twice
            oslo a:7400/oslo a:7500 > twice
            oslo a:65535 > --port
            oslo a:b > --port
            oslo 127.0.0.256 > name or address
            oslo https://a > name or address
            oslo store_4 > hyphens
            oslo store..example > hyphens
            oslo store-.example > hyphens
            oslo store.4a > hyphens
            127.0.0.1 oslo > site first
            Our hosts/oslo a > title
            Spring order/site host/oslo a > title
            oslo a b > one site and one host
            oslo rack=a > name or address
            oslo a rack=b rack=c > one site and one host
            rack site host note/oslo a b > 4 columns
            site host > No host
            """)
    void refusesWhatIsAmbiguous(String lines, String cause) {
        assertThatThrownBy(() -> read(lines.replaceAll("\\b/\\b", "\n")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_ARGUMENT)
                .hasMessageContaining(cause);
    }

    @Test
    void aNodeCannotJoinAtASecondSpellingOfASite() {
        List<Member> members = read("oslo a");
        assertThat(NewNodeSetup.nextNameAt("oslo", members, List.of())).isEqualTo("oslo-2");
        assertThatThrownBy(() -> NewNodeSetup.nextNameAt("Oslo", members, List.of()))
                .hasMessageContaining("'oslo'");
    }

    @Test
    void noNodeGetsTheNameOfASite() {
        assertThat(read("eu a\neu b\neu-2 c")).extracting(Member::name).containsExactly("eu-1", "eu-3", "eu-2-1");
    }

    private static List<Member> read(String text) {
        return federation(text).members();
    }

    private static Federation federation(String text) {
        return HostsFile.federation(text.lines().toList(), 7400, Tiling.DEFAULT);
    }
}
