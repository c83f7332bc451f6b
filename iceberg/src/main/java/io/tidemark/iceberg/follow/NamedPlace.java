package io.tidemark.iceberg.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ListPage;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Store;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.state.SourceName;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.StorageCredential;
import org.apache.iceberg.io.SupportsStorageCredentials;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.regions.Region;

/** Reads one place that a catalog has named: with the credentials that it vends, or with the node's own if it vends none. */
final class NamedPlace extends ForwardingStore {
    private static final String KEY = "s3.access-key-id";
    private static final String ENDPOINT = "s3.endpoint";
    private static final Duration LONGEST_USE = Duration.ofMinutes(10);
    private static final Duration SHORTEST_USE = Duration.ofSeconds(1);

    /** @param configs by the prefix that each is for, of which one is empty */
    private record Access(String catalog, Map<String, Map<String, String>> configs, long sinceNanos) {
        String prefixOf(String location) {
            return configs.keySet().stream()
                    .filter(location::startsWith)
                    .max(Comparator.comparingInt(String::length))
                    .orElseThrow();
        }

        Map<String, String> configOf(String location) {
            return Objects.requireNonNull(configs.get(prefixOf(location)));
        }
    }

    /** Iceberg's client hands a table's configuration only to its file access. This one reads nothing. */
    private static final class Handed extends InMemoryFileIO implements SupportsStorageCredentials {
        private final Map<String, String> config;
        private List<StorageCredential> credentials = List.of();

        Handed(Map<String, String> config) {
            this.config = config;
        }

        @Override
        public void setCredentials(List<StorageCredential> given) {
            credentials = given;
        }

        @Override
        public List<StorageCredential> credentials() {
            return credentials;
        }
    }

    private final String place;
    private final Map<String, Map<String, String>> catalogs;
    private final Runnable findTables;
    private final Scheduler scheduler;
    private final Set<SourceName> tables = ConcurrentHashMap.newKeySet();
    private final Looks<Access> renewals;
    private final Map<List<@Nullable String>, ObjectStore> clients = new ConcurrentHashMap<>();
    private volatile @Nullable Access access;
    private volatile long renewNanos;
    private volatile boolean abandoned;

    /** @param findTables adds those that have been named for this place since */
    NamedPlace(
            ObjectStore own,
            String place,
            Map<String, Map<String, String>> catalogs,
            Runnable findTables,
            Scheduler scheduler) {
        super(own);
        this.place = place;
        this.catalogs = catalogs;
        this.findTables = findTables;
        this.scheduler = scheduler;
        this.renewals = new Looks<>(scheduler, 1, this::renew);
    }

    Set<SourceName> tables() {
        return tables;
    }

    /** Whether its catalogs, when last asked, had no table here. */
    boolean isAbandoned() {
        return abandoned;
    }

    boolean isNamedBy(String catalog) {
        Predicate<SourceName> itsOwn = table -> table.catalog().equals(catalog);
        if (tables.stream().noneMatch(itsOwn)) {
            findTables.run();
        }
        return tables.stream().anyMatch(itsOwn);
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return listAfter(folder, folder, limit);
    }

    @Override
    public ListPage page(String folder, String from, int limit) {
        return around(RequestKind.LIST, 0, () -> holder(folder).page(folder, from, limit));
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return around(RequestKind.LIST, 0, () -> holder(folder).listAfter(folder, after, limit));
    }

    @Override
    public void close() {
        clients.values().forEach(ObjectStore::close);
    }

    /** Credentials may be revoked, or expire unannounced. Stores say so in many ways, so any failure but an absence gets new ones. */
    @Override
    protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
        Access used = Objects.requireNonNullElseGet(access, renewals::next);
        if (scheduler.nanoTime() - renewNanos > 0) {
            renewNanos = scheduler.nanoTime() + SHORTEST_USE.toNanos();
            scheduler.start(renewals::next);
        }
        try {
            return request.get();
        } catch (TidemarkException e) {
            if (e instanceof MissingObjectException || renewals.next().configs.equals(used.configs)) {
                throw e;
            }
            return request.get();
        }
    }

    @Override
    public boolean hasSpareRoom(String location) {
        return access == null || holder(location).hasSpareRoom(location);
    }

    @Override
    protected ObjectStore holder(String location) {
        Access current = Objects.requireNonNull(access);
        String prefix = current.prefixOf(location);
        Map<String, String> config = current.configOf(prefix);
        String endpoint = config.get(ENDPOINT);
        String region = config.getOrDefault("client.region", config.get("s3.region"));
        boolean vended = config.containsKey(KEY);
        if (!vended && endpoint == null) {
            return inner;
        }
        if (!vended && !mayGetOwnCredentials(Objects.requireNonNull(endpoint), current.catalog)) {
            return explainingDenials(location, endpoint, current.catalog);
        }
        return clients.computeIfAbsent(
                Arrays.asList(vended ? prefix : null, endpoint, region),
                _ -> new S3Store(
                        new S3Address(Locations.bucketOf(place), "", endpoint == null ? null : URI.create(endpoint)),
                        client -> {
                            if (vended) {
                                client.credentialsProvider(() -> credentials(prefix));
                            }
                            Optional.ofNullable(region).map(Region::of).ifPresent(client::region);
                        }));
    }

    private boolean mayGetOwnCredentials(String endpoint, String catalog) {
        return mayGetOwnCredentials(endpoint, Objects.requireNonNull(catalogs.get(catalog)));
    }

    /** Only what the operator wrote into a trusted catalog's file counts: an endpoint, or else the catalog's own host. */
    static boolean mayGetOwnCredentials(String endpoint, Map<String, String> file) {
        if (file.get(ENDPOINT) instanceof String allowed) {
            return Locations.asFolder(allowed).equals(Locations.asFolder(endpoint));
        }
        URI named = URI.create(endpoint);
        URI catalog = URI.create(file.getOrDefault(CatalogProperties.URI, ""));
        return named.getHost() instanceof String host
                && host.equalsIgnoreCase(catalog.getHost())
                && ("https".equals(named.getScheme()) || "http".equals(catalog.getScheme()));
    }

    /** The node's own store may be the same one by another name. */
    private ObjectStore explainingDenials(String location, String endpoint, String catalog) {
        return new ForwardingStore(inner) {
            @Override
            protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                try {
                    return request.get();
                } catch (TidemarkException e) {
                    if (!StoreFault.is(StoreFault.Kind.DENIED, e)) {
                        throw e;
                    }
                    throw new DamagedObjectException(
                            location,
                            "access to it is denied at the nodes' own endpoint. The catalog '" + catalog + "' names "
                                    + endpoint
                                    + ", and vends no keys. To let the nodes use their own credentials there, put "
                                    + ENDPOINT + "=" + endpoint + " into its file.",
                            e);
                }
            }
        };
    }

    private AwsCredentials credentials(String prefix) {
        Map<String, String> config = Objects.requireNonNull(access).configOf(prefix);
        String secret = config.get("s3.secret-access-key");
        return config.get("s3.session-token") instanceof String token
                ? AwsSessionCredentials.create(config.get(KEY), secret, token)
                : AwsBasicCredentials.create(config.get(KEY), secret);
    }

    private Access renew() {
        if (access instanceof Access last && scheduler.since(last.sinceNanos).compareTo(SHORTEST_USE) < 0) {
            return last;
        }
        findTables.run();
        String why = null;
        boolean allGone = true;
        for (SourceName table : tables) {
            try {
                if (ask(table) instanceof Map<String, Map<String, String>> configs) {
                    long halfLife = configs.values().stream()
                            .map(config -> config.get("s3.session-token-expires-at-ms"))
                            .filter(Objects::nonNull)
                            .mapToLong(end -> (Long.parseLong(end) - scheduler.nowMillis()) / 2)
                            .min()
                            .orElse(Long.MAX_VALUE);
                    Access fresh = new Access(table.catalog(), configs, scheduler.nanoTime());
                    renewNanos = fresh.sinceNanos
                            + Duration.ofMillis(Math.clamp(halfLife, SHORTEST_USE.toMillis(), LONGEST_USE.toMillis()))
                                    .toNanos();
                    access = fresh;
                    abandoned = false;
                    return fresh;
                }
            } catch (RuntimeException e) {
                allGone &= e instanceof NoSuchTableException || e instanceof NoSuchNamespaceException;
                why = new CatalogSecrets(catalogs.getOrDefault(table.catalog(), Map.of()))
                        .hiddenIn(String.valueOf(e.getMessage()));
            }
        }
        abandoned = allGone;
        if (why == null) {
            throw ErrorCode.INVALID.error("Cannot read " + place
                    + ": its catalog no longer names it as a table's place. Start the cluster with --allow to add it.");
        }
        throw ErrorCode.UNAVAILABLE.error("Cannot get access to " + place + " from its catalog: " + why);
    }

    /** With a client of its own, since the one that polls asks for no credentials and may be told that nothing has changed. */
    private @Nullable Map<String, Map<String, String>> ask(SourceName table) {
        Map<String, String> properties = new HashMap<>(SourceCatalog.DEFAULTS);
        properties.putAll(Objects.requireNonNull(catalogs.get(table.catalog())));
        properties.put("header.X-Iceberg-Access-Delegation", "vended-credentials");
        RESTSessionCatalog client = SourceCatalog.restClient(table.catalog(), properties, Handed::new);
        try {
            TableOperations loaded = ((HasTableOperations) client.loadTable(
                            SessionCatalog.SessionContext.createEmpty(), SourceCatalog.identifierOf(table)))
                    .operations();
            Handed handed = (Handed) loaded.io();
            Map<String, Map<String, String>> configs = new HashMap<>(Map.of("", handed.config));
            for (StorageCredential vended : handed.credentials) {
                Map<String, String> config = new HashMap<>(handed.config);
                config.putAll(vended.config());
                configs.put(Locations.withPlainScheme(vended.prefix()), config);
            }
            return CatalogPlaces.placesOf(loaded.current()).anyMatch(place::startsWith) ? configs : null;
        } finally {
            SourceCatalog.closeQuietly(client);
        }
    }
}
