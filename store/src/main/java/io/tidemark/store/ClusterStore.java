package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.gate.Gates;
import io.tidemark.store.health.ClusterHealth;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.health.WatchedStore;
import io.tidemark.store.s3.S3Errors;
import io.tidemark.store.s3.S3Store;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's stores seen as one: each location goes to the store that the layout gives it. */
public final class ClusterStore implements ObjectStore {
    /** In place of the continuation of a store whose listing has ended. */
    private static final String LISTED = "listed";

    private static final String TABLES = "tables/";
    private static final String UPLOADS = "/uploads/";
    private static final String INCOMING = "incoming/";
    private static final List<String> LOG_FOLDERS = List.of("log/", "catalog/", "nodes/", StoreProbe.FOLDER);

    private static final Duration WAIT_AT_A_START = Duration.ofSeconds(3);

    private final StoreConfig config;
    private final Scheduler scheduler;
    private final SideBySide sideBySide;
    private final Retirements retirements;
    private final Tenancies tenancies;
    private final List<WatchedStore> members;
    private final List<WatchedStore> data;
    private final List<WatchedStore> uploads;
    private final List<WatchedStore> holdingTables;
    private final WatchedStore main;
    private final WatchedStore log;
    private final ClusterHealth health;
    private final ImportSources imports;
    private final Set<String> ingestHosts;

    private volatile boolean closed;

    ClusterStore(StoreConfig config, Function<URI, ObjectStore> stores, Consumer<URI> checkClaim) {
        this(config, stores, checkClaim, new SystemScheduler());
    }

    /** @param checkClaim is run for each data and upload store, before its first use */
    ClusterStore(StoreConfig config, Function<URI, ObjectStore> stores, Consumer<URI> checkClaim, Scheduler scheduler) {
        this.config = config;
        this.scheduler = scheduler;
        sideBySide = new SideBySide(scheduler);
        tenancies = new Tenancies(config, stores, checkClaim, scheduler);
        members = config.addresses().stream()
                .map(address -> new WatchedStore(
                        ClaimedBucket.around(address, tenancies.guarded(address), scheduler),
                        scheduler,
                        config.mayBeAway(address) ? () -> checkClaim.accept(address) : null,
                        // Nothing is recorded while the store of the logs is blank.
                        !address.equals(Objects.requireNonNullElse(config.log(), config.main()))))
                .toList();
        data = members.subList(0, 1 + config.data().size());
        holdingTables = members.subList(0, data.size() + config.uploads().size());
        uploads = config.uploads().isEmpty() ? data : holdingTables.subList(data.size(), holdingTables.size());
        main = members.get(0);
        log = config.log() == null ? main : members.get(members.size() - 1);
        retirements = new Retirements(config, stores, checkClaim, this::noteRetired, scheduler);
        health = new ClusterHealth(
                scheduler,
                members,
                List.of(data, uploads),
                uploads.size() == 1 ? List.of(main, log, uploads.get(0)) : List.of(main, log),
                this::named,
                this::holder,
                retirements::requireKnown);
        imports = new ImportSources(config, stores);
        ingestHosts = Stream.concat(Stream.of(log), uploads.stream())
                .flatMap(store -> remoteHostOf(store).stream())
                .collect(Collectors.toSet());
    }

    private void noteRetired(URI address) {
        memberAt(address).retire();
        tenancies.retire(address);
    }

    private WatchedStore memberAt(URI address) {
        return members.get(config.addresses().indexOf(address));
    }

    /** A store that is away or was emptied does not, since it can be passed over. */
    static boolean stopsAStart(TidemarkException error) {
        return error.code() == ErrorCode.INVALID || S3Errors.deniesWhatIsThere(error);
    }

    /** Refuses a data or upload store that is another cluster's, or denies the credentials. */
    void checkFurtherStores() {
        if (health.hasFurtherStores()) {
            retirements.tryToRead();
        }
        List<CompletableFuture<?>> checks = inUse(holdingTables).stream()
                .<CompletableFuture<?>>map(store -> scheduler.start(store::check))
                .toList();
        scheduler.awaitDone(CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new)), WAIT_AT_A_START);
        for (CompletableFuture<?> check :
                checks.stream().filter(CompletableFuture::isDone).toList()) {
            try {
                scheduler.await(check);
            } catch (TidemarkException e) {
                if (stopsAStart(e)) {
                    throw e;
                }
            }
        }
    }

    @Override
    public StoreHealth health() {
        return health;
    }

    /** For a node, before any other use. Throws {@code invalid} if a store is another main store's. */
    public void acquire(Supplier<RememberedStore> remembered) {
        tenancies.consult(remembered);
        if (health.hasFurtherStores()) {
            retirements.renew();
        }
        tenancies.acquire(address -> memberAt(address).hasPassedCheck());
    }

    /**
     * For a worker, in place of {@link #acquire}. As a rule it asks only the stores that it uses, and checks each at its first use,
     * or such requests would number workers times stores.
     */
    public void acquireOnUse() {
        health.leaveIdleStores();
        tenancies.consult(() -> RememberedStore.NOT_KEPT);
        if (!tenancies.acquireOnUse()) {
            checkFurtherStores();
            acquire(() -> RememberedStore.NOT_KEPT);
        } else if (health.hasFurtherStores()) {
            retirements.renew();
        }
    }

    /** For a server, so that none of its requests waits for a renewal. */
    public void keepRenewing() {
        tenancies.keepRenewing();
        watchFurtherStores();
    }

    /** For a worker. */
    public void keepWatching(BooleanSupplier hasAServer) {
        tenancies.watchForBids(() -> !hasAServer.getAsBoolean());
        watchFurtherStores();
    }

    private void watchFurtherStores() {
        if (health.hasFurtherStores()) {
            scheduler.after(Tenancy.RENEWAL_INTERVAL, () -> {
                if (!closed) {
                    watchFurtherStores();
                    // If it fails, a request reads for itself, and reports what it meets.
                    scheduler.start(retirements::renew);
                    health.lookAtIdleStores();
                }
            });
        }
    }

    /** Gives up a data or upload store that is lost, and returns once no node uses it. The endpoint may be left out. */
    public void retire(URI store) {
        List<URI> candidates =
                config.addresses().stream().filter(config::mayBeAway).toList();
        retirements.retire(candidates.stream()
                .filter(address ->
                        address.equals(store) || memberAt(address).uriOf("").equals(store.toString()))
                .findFirst()
                .orElseThrow(() ->
                        ErrorCode.INVALID.error("Cannot retire " + store + ": the cluster's data and upload stores are "
                                + candidates + ". A lost main or log store needs a backup.")));
    }

    /** The whole layout, also when the store was opened by its main address alone. */
    public StoreConfig config() {
        return config;
    }

    /** Allows imports from these places, but never from the folders that the cluster itself writes and cleans. */
    public ImportPolicy importPolicy(List<URI> allowed) {
        List<URI> own = new ArrayList<>();
        for (ObjectStore member : members) {
            Stream.concat(LOG_FOLDERS.stream(), Stream.of(TABLES, INCOMING, "witness/", LayoutDescriptor.FOLDER))
                    .forEach(folder -> own.add(URI.create(member.uriOf(folder))));
        }
        return new ImportPolicy(allowed.stream().map(imports::withoutEndpoint).toList(), own);
    }

    @Override
    public byte[] get(String location) {
        return Locations.isUri(location)
                ? used(location).get(location)
                : reading(location, () -> used(location).get(location));
    }

    @Override
    public void ping(String location) {
        used(location).ping(location);
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        reading(slice.location(), () -> {
            used(slice.location()).read(slice, etag, target, targetOffset);
            return true;
        });
    }

    @Override
    public void readInTurn(Excerpt excerpt, ObjIntConsumer<ByteBuffer> visitor) {
        String location = excerpt.extent().location();
        reading(location, () -> {
            used(location).readInTurn(excerpt, visitor);
            return true;
        });
    }

    @Override
    public void put(String location, byte[] bytes) {
        used(location).put(location, bytes);
    }

    @Override
    public boolean putIfAbsent(String location, byte[] bytes) {
        return used(location).putIfAbsent(location, bytes);
    }

    @Override
    public Upload upload(String location) {
        return used(location).upload(location);
    }

    @Override
    public boolean copyWithin(ObjectInfo original, String location) {
        return holder(original.location()).equals(holder(location))
                && used(location).copyWithin(original, location);
    }

    @Override
    public Optional<ObjectEnd> readEnd(String location, int bytes) {
        return reading(location, () -> used(location).readEnd(location, bytes));
    }

    @Override
    public Optional<Instant> modifiedAt(String location) {
        return reading(location, () -> used(location).modifiedAt(location));
    }

    @Override
    public boolean refusesRequestsFrom(Instant signed, String location) {
        return used(location).refusesRequestsFrom(signed, location);
    }

    @Override
    public Optional<ObjectInfo> stat(String location) {
        return reading(location, () -> used(location).stat(location));
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return joined(folder, limit, store -> store.list(folder, limit));
    }

    private List<ObjectInfo> joined(String folder, int limit, Function<ObjectStore, List<ObjectInfo>> listing) {
        if (!folder.isEmpty() && !folder.startsWith(TABLES)) {
            return listing.apply(holder(folder));
        }
        return sideBySide
                .map(allUsed(holdersBelow(folder)), store -> ofTheCluster(store, listing.apply(store)))
                .stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing(ObjectInfo::location))
                .limit(limit)
                .toList();
    }

    /** Where several stores share the folder, each has an equal part of a page, and the place in it is a line of {@code next}. */
    @Override
    public ListPage page(String folder, String from, int limit) {
        if (!folder.isEmpty() && !folder.startsWith(TABLES)) {
            return holder(folder).page(folder, from, limit);
        }
        List<WatchedStore> holders = holdersBelow(folder);
        List<WatchedStore> used = allUsed(holders);
        List<String> places = ListPage.nameIn(from, folder).isPresent()
                ? Collections.nCopies(holders.size(), from)
                : from.lines()
                        .skip(1)
                        .map(line -> URLDecoder.decode(line, StandardCharsets.UTF_8))
                        .toList();
        List<ListPage> pages = sideBySide.map(holders, store -> {
            String place = places.get(holders.indexOf(store));
            ListPage page = used.contains(store) && !place.equals(LISTED)
                    ? store.page(folder, place, Math.max(1, limit / used.size()))
                    : new ListPage(List.of(), null);
            return new ListPage(ofTheCluster(store, page.objects()), page.next(), page.reached());
        });
        List<String> next = pages.stream()
                .map(page -> Objects.requireNonNullElse(page.next(), LISTED))
                .toList();
        return new ListPage(
                pages.stream()
                        .flatMap(page -> page.objects().stream())
                        .sorted(Comparator.comparing(ObjectInfo::location))
                        .toList(),
                next.stream().allMatch(LISTED::equals)
                        ? null
                        : next.stream()
                                .map(place -> URLEncoder.encode(place, StandardCharsets.UTF_8))
                                .collect(Collectors.joining("\n", "stores\n", "")),
                pages.stream()
                        .filter(page -> page.next() != null)
                        .map(ListPage::reached)
                        .min(Comparator.naturalOrder())
                        .orElse(""));
    }

    private List<ObjectInfo> ofTheCluster(WatchedStore store, List<ObjectInfo> listed) {
        return listed.stream()
                .filter(info -> store.equals(main) || !info.location().startsWith(LayoutDescriptor.FOLDER))
                .toList();
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return joined(folder, limit, store -> store.listAfter(folder, after, limit));
    }

    @Override
    public Optional<String> arrivalOf(String location) {
        return used(location).arrivalOf(location);
    }

    @Override
    public void delete(List<String> locations) {
        Map<ObjectStore, List<String>> byStore = new LinkedHashMap<>();
        for (String location : locations) {
            Stream.concat(Stream.of(used(Locations.requireDeletable(location))), heirsOf(location))
                    .distinct()
                    .forEach(store -> byStore.computeIfAbsent(store, unused -> new ArrayList<>())
                            .add(location));
        }
        byStore.forEach(ObjectStore::delete);
    }

    /** Once a store is retired, an operator may fill these from a backup, which has the objects of all stores. */
    private Stream<WatchedStore> heirsOf(String location) {
        return location.startsWith(TABLES) && holdingTables.stream().anyMatch(WatchedStore::isRetired)
                ? Stream.concat(
                        Stream.of(main),
                        uploads.stream()
                                .filter(WatchedStore::isRetired)
                                .limit(1)
                                .map(retired -> inUse(uploads).get(0)))
                : Stream.empty();
    }

    @Override
    public List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
        List<? extends ObjectStore> holders =
                folder.startsWith(TABLES) ? allUsed(holdingTables) : List.of(holder(folder));
        return sideBySide.map(holders, store -> store.eraseOldVersions(folder, deletedByMillis, spared)).stream()
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public List<Unfinished> discardUnfinished(List<String> folders, Predicate<Unfinished> doomed) {
        Map<ObjectStore, List<String>> byStore = new LinkedHashMap<>();
        for (String folder : folders) {
            for (ObjectStore store : folder.startsWith(TABLES) ? allUsed(holdingTables) : List.of(holder(folder))) {
                byStore.computeIfAbsent(store, unused -> new ArrayList<>()).add(folder);
            }
        }
        return sideBySide
                .map(List.copyOf(byStore.entrySet()), own -> own.getKey().discardUnfinished(own.getValue(), doomed))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public Optional<String> sharedEndpointOf(String location) {
        Optional<String> host = remoteHostOf(holder(location));
        return host.isEmpty() ? Optional.of("") : host.filter(ingestHosts::contains);
    }

    @Override
    public Optional<Gates> gates() {
        return plain(main) instanceof FolderStore ? Optional.of(Gates.OF_PROCESS) : main.gates();
    }

    @Override
    public boolean hasSpareRoom(String location) {
        return holder(location).hasSpareRoom(location);
    }

    @Override
    public Capabilities capabilitiesOf(String location) {
        return Locations.isUri(location)
                ? imports.capabilitiesOf(location)
                : holder(location).capabilitiesOf(location);
    }

    /** A folder below {@code tables/} is in every data store, and gets the URI that it has in the main one. */
    @Override
    public String uriOf(String location) {
        if (Locations.isUri(location)) {
            return location;
        }
        return (location.startsWith(TABLES) && location.endsWith("/") ? main : holder(location)).uriOf(location);
    }

    @Override
    public void close() {
        closed = true;
        tenancies.end();
        if (scheduler instanceof SystemScheduler threads) {
            threads.close();
        }
        members.forEach(ObjectStore::close);
        imports.close();
    }

    /** A store that cannot hold any of a folder is not asked, so it may be away. */
    private List<WatchedStore> holdersBelow(String folder) {
        int tableEnd = folder.indexOf('/', TABLES.length());
        if (tableEnd < 0 || tableEnd == folder.length() - 1) {
            return folder.isEmpty() ? members : holdingTables;
        }
        return Stream.concat(sharing(folder).stream(), heirsOf(folder))
                .distinct()
                .toList();
    }

    private List<WatchedStore> sharing(String location) {
        return location.startsWith(UPLOADS, location.indexOf('/', TABLES.length())) ? uploads : data;
    }

    /** An owner can lock away one imported file, and the table's other work must then go on. */
    private <T> T reading(String location, Supplier<T> read) {
        try {
            return read.get();
        } catch (StoreFault fault) {
            throw fault.kind() == StoreFault.Kind.DENIED && Locations.isUri(location)
                    ? new DamagedObjectException(
                            location,
                            "access to it is denied. " + fault.getMessage() + whereItWasSought(location, fault),
                            fault)
                    : fault.ofReading(location, uriOf(location));
        }
    }

    private String whereItWasSought(String uri, StoreFault denial) {
        return !S3Errors.deniesWhatIsThere(denial) && plain(holder(uri)) instanceof S3Store s3
                ? ". The nodes looked for that bucket at " + s3.endpoint()
                        + ". A REST catalog's tables can be at another"
                        + " endpoint, if its file has tidemark.allow-places=true and s3.endpoint=URL, and no --allow covers them."
                : "";
    }

    /** The holder, for a request. */
    private ObjectStore used(String location) {
        ObjectStore named = named(location);
        if (named.equals(main) || !location.startsWith(TABLES)) {
            return named;
        }
        retirements.requireKnown();
        WatchedStore holder = (WatchedStore) holder(location);
        holder.failIfAway();
        return holder;
    }

    private List<WatchedStore> allUsed(List<WatchedStore> group) {
        if (health.hasFurtherStores()) {
            retirements.requireKnown();
        }
        List<WatchedStore> used = inUse(group);
        used.forEach(WatchedStore::failIfAway);
        return used;
    }

    private List<WatchedStore> inUse(List<WatchedStore> group) {
        List<WatchedStore> left =
                group.stream().filter(store -> !store.isRetired()).toList();
        return left.isEmpty() ? List.of(main) : left;
    }

    /** Part of the stored format: a retired store's names pass to the first that is left of its kind. */
    private ObjectStore holder(String location) {
        ObjectStore named = named(location);
        return named instanceof WatchedStore store && store.isRetired()
                ? inUse(sharing(location)).get(0)
                : named;
    }

    private ObjectStore named(String location) {
        if (location.startsWith(TABLES)) {
            List<WatchedStore> sharing = sharing(location);
            return sharing.get(sharing.size() == 1 ? 0 : dataStoreIndex(location, sharing.size()));
        }
        if (Locations.isUri(location)) {
            return imports.storeOf(location);
        }
        return LOG_FOLDERS.stream().anyMatch(location::startsWith) ? log : main;
    }

    private static ObjectStore plain(ObjectStore store) {
        return Tenancies.unguarded(
                ClaimedBucket.inside(store instanceof WatchedStore watched ? watched.unwatched() : store));
    }

    private static Optional<String> remoteHostOf(ObjectStore store) {
        return plain(store) instanceof S3Store s3 ? s3.remoteHost() : Optional.empty();
    }

    /** Part of the stored format. The multiplication breaks up the patterns that a CRC gives to similar names. */
    static int dataStoreIndex(String key, int stores) {
        byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
        int mixed = Envelope.checksum(bytes, 0, bytes.length) * 0x9E3779B1;
        return (int) ((Integer.toUnsignedLong(mixed) * stores) >>> Integer.SIZE);
    }
}
