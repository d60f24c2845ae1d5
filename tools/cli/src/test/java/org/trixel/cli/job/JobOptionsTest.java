package org.trixel.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobOptionsTest {
    @TempDir
    Path dir;

    @Test
    void regionsAreFoundBesideTheJobBeforeTheWorkingDirectory() throws IOException {
        // Tests run in the module's folder, which has a pom.xml.
        assertThat(jobWithRegions("pom.xml").read().regions()).contains("<project");
        Files.writeString(dir.resolve("pom.xml"), "beside");
        assertThat(jobWithRegions("pom.xml").read().regions()).isEqualTo("beside");
        assertThatThrownBy(jobWithRegions("absent.geojson")::read).hasMessageContaining("neither beside");
    }

    private JobOptions jobWithRegions(String regions) throws IOException {
        var options = new JobOptions();
        options.file = Files.writeString(
                dir.resolve("job.yaml"),
                "{from: land, group: {regions: %s}, compute: {n: count(land.mask)}}".formatted(regions));
        return options;
    }
}
