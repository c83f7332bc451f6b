package io.tidemark.cli.common;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import io.tidemark.node.access.Tokens;
import io.tidemark.node.local.CopiedFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster to use. */
public final class Connection {
    private static final String DEFAULT_DIR = ".tidemark";
    private static final String CLUSTER_FILE = "cluster.json";

    @Option(
            names = "--server",
            paramLabel = "URL",
            split = ",",
            description = "The servers. Default: $TIDEMARK_SERVER, or else the local cluster.")
    private List<URI> servers = new ArrayList<>();

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "The local cluster's folder. Default: $TIDEMARK_DIR, or else the nearest .tidemark.")
    private @Nullable Path dir;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds the cluster's token. Default: the token in $TIDEMARK_TOKEN.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-cert",
            paramLabel = "PEM",
            description = "Trust these certificates. Default: $TIDEMARK_CA_CERT.")
    private @Nullable Path certificates;

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            converter = Durations.class,
            description = "How long to retry while no server answers. Default: 30s.")
    private Duration patience = Duration.ofSeconds(30);

    public TidemarkClient.Builder builder(Terminal terminal) {
        TidemarkClient.Builder builder =
                TidemarkClient.builder(servers(terminal)).token(token(terminal)).patience(patience);
        Optional.ofNullable(certificates)
                .or(() -> terminal.variable("TIDEMARK_CA_CERT").map(Path::of))
                .ifPresent(file -> builder.trust(terminal.folder().resolve(file)));
        return builder;
    }

    /** Whether the cluster is one that {@code cluster up} started on this machine. */
    public boolean local(Terminal terminal) {
        return servers.isEmpty()
                && (dir != null || terminal.variable("TIDEMARK_SERVER").isEmpty());
    }

    private List<URI> servers(Terminal terminal) {
        if (local(terminal)) {
            return localServers(clusterDir(terminal));
        }
        if (!servers.isEmpty()) {
            return servers;
        }
        String listed = terminal.variable("TIDEMARK_SERVER").orElseThrow();
        try {
            return Arrays.stream(listed.strip().split("[,\\s]+"))
                    .map(URI::create)
                    .toList();
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID.error(
                    "Invalid TIDEMARK_SERVER '" + listed + "'. List URLs with commas between them.", e);
        }
    }

    private Path clusterDir(Terminal terminal) {
        return Optional.ofNullable(dir)
                .or(() -> terminal.variable("TIDEMARK_DIR").map(Path::of))
                .map(terminal.folder()::resolve)
                .or(() -> Stream.iterate(terminal.folder(), Objects::nonNull, Path::getParent)
                        .map(folder -> folder.resolve(DEFAULT_DIR))
                        .filter(folder -> Files.exists(folder.resolve(CLUSTER_FILE)))
                        .findFirst())
                .orElseThrow(
                        () -> ErrorCode.UNAVAILABLE.error(
                                "Cannot find a cluster. Start one with 'tidemark cluster up', or name one with --dir or --server."));
    }

    private static List<URI> localServers(Path dir) {
        String start = "Start it with 'tidemark cluster up --dir " + dir + "'.";
        List<JsonNode> servers;
        try {
            servers = Json.MAPPER
                    .readTree(dir.resolve(CLUSTER_FILE).toFile())
                    .path("nodes")
                    .valueStream()
                    .filter(node -> node.path("role").asText().equals("server"))
                    .toList();
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error("Cannot read a cluster from " + dir + ". " + start, e);
        }
        servers.stream()
                .filter(node -> node.has("dir"))
                .forEach(node -> CopiedFolder.refuse(dir, node.get("dir").asText()));
        return servers.stream()
                .map(node -> URI.create(node.path("url").asText()))
                .toList();
    }

    private @Nullable String token(Terminal terminal) {
        if (tokenFile == null) {
            return terminal.variable("TIDEMARK_TOKEN").orElse(null);
        }
        return Tokens.from(terminal.folder().resolve(tokenFile), System::nanoTime)
                .own();
    }
}
