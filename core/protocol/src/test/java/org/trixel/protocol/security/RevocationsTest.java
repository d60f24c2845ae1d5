package org.trixel.protocol.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationsTest {
    private static final CertificateAuthority AUTHORITY = new CertificateAuthority();

    private NodeCredentials node;
    private Revocations list;

    @BeforeEach
    void issue(@TempDir Path folder) throws IOException {
        node = AUTHORITY.issue("oslo-1", List.of("localhost"), folder);
        list = Revocations.beside(node);
    }

    @Test
    void onlyTheAuthoritysOwnSignatureOfANameCounts() throws IOException {
        String signed = AUTHORITY.revoke("lima-1");

        list.addAll(List.of(
                signed,
                signed.replace("lima-1", "lima-2"),
                new CertificateAuthority().revoke("lima-3"),
                "lima-4",
                "lima-5 ?",
                "lima-1 AAAA",
                ""));

        assertThat(list.beyond(List.of())).containsExactly(signed);
        assertThat(list.beyond(List.of("lima-1"))).isEmpty();
        assertThat(Revocations.beside(node).names()).containsExactly("lima-1");
    }

    @Test
    void aTornLineHarmsNoOther() throws IOException {
        Files.writeString(
                Revocations.fileOf(node),
                AUTHORITY.revoke("a") + "\r\n" + AUTHORITY.revoke("b").substring(0, 99));

        list.addAll(List.of(AUTHORITY.revoke("c")));

        assertThat(Revocations.beside(node).names()).containsExactlyInAnyOrder("a", "c");
    }

    @Test
    void oneThatCannotBeSavedCountsButIsNotReportedAsKept() throws IOException {
        Files.createDirectory(Revocations.fileOf(node));
        list.addAll(List.of(AUTHORITY.revoke("a")));
        assertThat(list.contains("a")).isTrue();
        assertThat(list.namesOnDisk()).isEmpty();

        Files.delete(Revocations.fileOf(node));
        list.addAll(List.of(AUTHORITY.revoke("a")));
        assertThat(list.namesOnDisk()).containsExactly("a");
    }
}
