package org.trixel.node;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Durations;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.maintenance.gc.SweepService;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.TokenHashes;

/**
 * One node's configuration, as read from its YAML file. {@code docs/operations/operations.md} describes the file.
 *
 * @param dir where the node keeps its data, and nothing else
 * @param disks the folders that share its pieces. If there are none, those lie in {@code dir} too.
 * @param listen the address that the node binds
 * @param repairMbit how much repair traffic the node's whole site may send to one other site, in Mbit/s, unless the
 *     catalog has a rate
 * @param sweepAfter how long an ingest's client may be silent before its pieces are removed
 * @param initialRetention is proposed to a new catalog if nobody has set a retention yet; from then on the catalog
 *     decides
 * @param allowSmall whether the node may start in a federation that cannot survive the loss of a site and two more
 *     nodes. That saves machines; there is no gain to measure. Off so that nobody gets less than is promised unawares.
 *     Set it for trials, or for data that can be ingested again (journal/decisions/copy-rule.md).
 */
public record NodeConfig(
        String name,
        Path dir,
        List<Path> disks,
        String listen,
        SeedMembers members,
        NodeCredentials credentials,
        TokenHashes tokens,
        JobLimits limits,
        double repairMbit,
        Duration sweepAfter,
        RetentionPolicy initialRetention,
        boolean allowSmall,
        HttpSettings http) {

    public static final double DEFAULT_REPAIR_MBIT = 400;

    private static final ObjectMapper YAML = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .build();

    /** The file's own shape. Its paths may be relative to its folder. Older files have two keys for bulk loaders. */
    @JsonIgnoreProperties({"seal_key", "loader_token_sha256"})
    // A key that is not set is not written, since an earlier release would refuse the file.
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record File(
            String name,
            String dir,
            @Nullable List<String> disks,
            @Nullable String listen,
            String authority,
            String certificate,
            String key,
            String tokenSha256,
            @Nullable String operatorTokenSha256,
            @Nullable Integer tileLevel,
            @Nullable String bucket,
            @Nullable Long maxResultBytes,
            @Nullable Long maxCrossSiteBytes,
            @Nullable Double repairMbit,
            @Nullable String sweepAfter,
            @Nullable String keepVersions,
            @Nullable String keepJobs,
            boolean allowSmall,
            List<Member> nodes,
            @Nullable Map<String, String> racks,
            @Nullable List<Member> joined,
            @Nullable Double weight,
            @Nullable String rack,
            @Nullable Integer httpPort,
            @Nullable String httpCertificate,
            @Nullable String httpKey,
            @Nullable String httpUrl) {}

    public NodeConfig {
        List<Member> all = members.all();
        for (Member member : all) {
            if (member.name() == null
                    || member.site() == null
                    || member.host() == null
                    || member.port() <= 0
                    || member.raftPort() <= 0) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "Each of 'nodes' needs a name, site, host, port and raft_port; '%s' lacks one.",
                        member.name());
            }
        }
        if (all.stream().map(Member::name).distinct().count() < all.size()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Two of 'nodes' have the same name. Give each its own.");
        }
        if (!members.settings().rack().isEmpty()
                && members.initialMembers().find(name).isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'rack' is for a node that has yet to join. Remove it, and run 'trixel member rack %s RACK'.",
                    name);
        }
        if (!(repairMbit > 0)) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "'repair_mbit' must be above 0, not %s.", repairMbit);
        }
        if (disks.stream()
                .anyMatch(disk -> disks.stream().filter(disk::startsWith).count() > 1)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Two of 'disks' are the same folder, or one lies within the other.");
        }
        SweepService.checkSweepAfter(sweepAfter);
        find(members, name);
    }

    public static void checkSize(Federation federation, boolean allowSmall) {
        CopyRule rule = CopyRule.of(federation);
        if (!rule.isFullSize() && !allowSmall) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "This federation would survive only %s. Give it three sites of five nodes, or say that you accept that with 'allow_small: true' or --allow-small.",
                    rule.description());
        }
    }

    public Member self() {
        return find(members, name);
    }

    private static Member find(SeedMembers members, String name) {
        return new Federation(members.all(), members.initialMembers().tilings().base()).member(name);
    }

    /** Returns a copy with another list of the nodes that joined after the bootstrap. */
    public NodeConfig withJoined(List<Member> joined) {
        return copy(
                name,
                dir,
                disks,
                listen,
                new SeedMembers(members.initialMembers(), joined, members.settings()),
                credentials,
                http);
    }

    /** For a new node of the same federation, with the same settings. */
    public NodeConfig forNewcomer(
            Member newcomer,
            MemberSettings settings,
            Path itsDir,
            List<Path> itsDisks,
            String itsListen,
            NodeCredentials itsCredentials,
            HttpSettings itsHttp) {
        List<Member> joined =
                Stream.concat(members.joined().stream(), Stream.of(newcomer)).toList();
        return copy(
                newcomer.name(),
                itsDir,
                itsDisks,
                itsListen,
                new SeedMembers(members.initialMembers(), joined, settings),
                itsCredentials,
                itsHttp);
    }

    private NodeConfig copy(
            String itsName,
            Path itsDir,
            List<Path> itsDisks,
            String itsListen,
            SeedMembers itsMembers,
            NodeCredentials itsCredentials,
            HttpSettings itsHttp) {
        return new NodeConfig(
                itsName,
                itsDir,
                itsDisks,
                itsListen,
                itsMembers,
                itsCredentials,
                tokens,
                limits,
                repairMbit,
                sweepAfter,
                initialRetention,
                allowSmall,
                itsHttp);
    }

    public static NodeConfig read(Path path) {
        return read(path, Objects.requireNonNull(path.toAbsolutePath().getParent()));
    }

    /** @param folder against which the file's paths are resolved */
    public static NodeConfig read(Path path, Path folder) {
        File file = parse(path);
        Tiling tiling = new Tiling(
                Objects.requireNonNullElse(file.tileLevel(), Tiling.DEFAULT.level()),
                file.bucket() == null
                        ? Tiling.DEFAULT.bucketMillis()
                        : Durations.parse(file.bucket()).toMillis());
        return new NodeConfig(
                required("name", file.name()),
                DataFolders.dir(folder, required("dir", file.dir())),
                disksOf(file, folder),
                Objects.requireNonNullElse(file.listen(), "127.0.0.1"),
                new SeedMembers(
                        new Federation(List.copyOf(required("nodes", file.nodes())), tiling)
                                .withRacks(Maps.transformValues(
                                        Objects.requireNonNullElse(file.racks(), Map.of()), Strings::nullToEmpty)),
                        Objects.requireNonNullElse(file.joined(), List.of()),
                        MemberSettings.DEFAULT
                                .withWeight(Objects.requireNonNullElse(file.weight(), MemberSettings.DEFAULT.weight()))
                                .withRack(Strings.nullToEmpty(file.rack()))),
                new NodeCredentials(
                        folder.resolve(required("authority", file.authority())),
                        folder.resolve(required("certificate", file.certificate())),
                        folder.resolve(required("key", file.key()))),
                new TokenHashes(
                        required("token_sha256", file.tokenSha256()),
                        Objects.requireNonNullElse(file.operatorTokenSha256(), "")),
                new JobLimits(
                        Objects.requireNonNullElse(file.maxResultBytes(), JobLimits.DEFAULT.resultBytes()),
                        Objects.requireNonNullElse(file.maxCrossSiteBytes(), JobLimits.DEFAULT.crossSiteBytes())),
                Objects.requireNonNullElse(file.repairMbit(), DEFAULT_REPAIR_MBIT),
                file.sweepAfter() == null ? SweepService.DEFAULT_SWEEP_AFTER : Durations.parse(file.sweepAfter()),
                RetentionPolicy.DEFAULT.with(
                        Optional.ofNullable(file.keepVersions()).map(Durations::parse),
                        Optional.ofNullable(file.keepJobs()).map(Durations::parse)),
                file.allowSmall(),
                new HttpSettings(
                        Optional.ofNullable(file.httpPort()),
                        Optional.ofNullable(file.httpCertificate()).map(folder::resolve),
                        Optional.ofNullable(file.httpKey()).map(folder::resolve),
                        Optional.ofNullable(file.httpUrl())));
    }

    private static List<Path> disksOf(File file, Path folder) {
        return Objects.requireNonNullElse(file.disks(), List.<String>of()).stream()
                .map(disk -> DataFolders.disk(folder, Strings.nullToEmpty(disk)))
                .toList();
    }

    public void write(Path path) throws IOException {
        Map<String, String> racks = members.initialMembers().racksByName();
        DurableFiles.write(
                path,
                YAML.writeValueAsBytes(new File(
                        name,
                        dir.toString(),
                        disks.isEmpty()
                                ? null
                                : disks.stream().map(Path::toString).toList(),
                        listen,
                        credentials.authority().toString(),
                        credentials.certificate().toString(),
                        credentials.key().toString(),
                        tokens.token(),
                        tokens.operatorToken(),
                        members.initialMembers().tilings().base().level(),
                        Durations.format(
                                members.initialMembers().tilings().base().bucketMillis()),
                        limits.resultBytes(),
                        limits.crossSiteBytes(),
                        repairMbit,
                        Durations.format(sweepAfter.toMillis()),
                        Durations.format(initialRetention.versions().toMillis()),
                        Durations.format(initialRetention.jobs().toMillis()),
                        allowSmall,
                        members.initialMembers().members(),
                        racks.isEmpty() ? null : racks,
                        members.joined(),
                        members.settings().weight(),
                        Strings.emptyToNull(members.settings().rack()),
                        http.port().orElse(null),
                        http.certificate().map(Path::toString).orElse(null),
                        http.key().map(Path::toString).orElse(null),
                        http.url().orElse(null))));
    }

    private static File parse(Path path) {
        try {
            return required("name", YAML.readValue(path.toFile(), File.class));
        } catch (JacksonException e) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "%s is not a node's configuration: %s", path, e.getOriginalMessage());
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Cannot read the configuration: %s", e.getMessage());
        }
    }

    private static <T> T required(String key, @Nullable T value) {
        if (value == null) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The node's configuration lacks '%s'.", key);
        }
        return value;
    }
}
