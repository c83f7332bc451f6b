package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ListPage;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.state.SourceName;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * A store that also reads the places on S3 that trusted catalogs name as their tables'. A task has only a file's location, so a note in the
 * cluster's store tells each node which table to ask the catalog about. The note itself allows nothing, and holds no secret.
 */
public final class CatalogPlaces extends ForwardingStore {
    private static final String TRUSTED = "tidemark.allow-places";
    private static final String NOTES = "places/";
    private static final Duration GAP_OF_REREADS = Duration.ofSeconds(1);

    private final ImportPolicy allowed;
    private final Scheduler scheduler;
    private final Map<String, Map<String, String>> catalogs = new TreeMap<>();
    private final Map<String, NamedPlace> known = new ConcurrentHashMap<>();
    private final Map<String, Long> rereadNanos = new ConcurrentHashMap<>();

    /** @param allowed these places are always read with the node's own credentials */
    public CatalogPlaces(
            ObjectStore cluster,
            Map<String, Map<String, String>> properties,
            ImportPolicy allowed,
            Scheduler scheduler) {
        super(cluster);
        this.allowed = allowed.forSources(_ -> false);
        this.scheduler = scheduler;
        properties.forEach((name, given) -> {
            if (Boolean.parseBoolean(given.get(TRUSTED))) {
                if (!SourceCatalog.isRest(given)) {
                    throw ErrorCode.INVALID.error("Invalid catalog '" + name + "': " + TRUSTED + " needs type=rest");
                }
                catalogs.put(name, given);
            }
        });
    }

    /** Whether a trusted catalog has named the place of this location. */
    public boolean has(String location) {
        return !placesAround(location).isEmpty();
    }

    /** Whether this very catalog has. */
    public boolean has(String catalog, String location) {
        Predicate<NamedPlace> itsOwn = place -> place.isNamedBy(catalog);
        return catalogs.containsKey(catalog)
                && (placesAround(location).stream().anyMatch(itsOwn)
                        || placesNowAround(location).stream().anyMatch(itsOwn));
    }

    public void note(SourceName table, TableMetadata metadata) {
        if (!catalogs.containsKey(table.catalog())) {
            return;
        }
        for (String place :
                placesOf(metadata).filter(place -> !allowed.allows(place)).toList()) {
            if (!(known.get(place) instanceof NamedPlace named && named.tables().contains(table))) {
                byte[] note = Json.object()
                        .put("catalog", table.catalog())
                        .put("table", table.table())
                        .toString()
                        .getBytes(StandardCharsets.UTF_8);
                inner.putIfAbsent(notesOn(place) + UUID.nameUUIDFromBytes(note), note);
                remember(place, table);
            }
        }
    }

    @Override
    public List<ObjectInfo> list(String folder, int limit) {
        return holder(folder).list(folder, limit);
    }

    @Override
    public ListPage page(String folder, String from, int limit) {
        return holder(folder).page(folder, from, limit);
    }

    @Override
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return holder(folder).listAfter(folder, after, limit);
    }

    /** Leaves the cluster's store open. */
    @Override
    public void close() {
        known.values().forEach(NamedPlace::close);
    }

    @Override
    public boolean hasSpareRoom(String location) {
        return holder(location).hasSpareRoom(location);
    }

    @Override
    protected ObjectStore holder(String location) {
        List<NamedPlace> places = placesAround(location);
        return places.isEmpty() ? inner : new Request(location, places.getLast());
    }

    /** One request. If it fails, the location may have passed to another table than the one that this node knew. */
    private final class Request extends ForwardingStore {
        private final String location;
        private NamedPlace place;

        Request(String location, NamedPlace place) {
            super(place);
            this.location = location;
            this.place = place;
        }

        @Override
        protected ObjectStore holder(String same) {
            return place;
        }

        @Override
        protected <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
            Set<NamedPlace> tried = new HashSet<>();
            TidemarkException failure = null;
            while (true) {
                try {
                    tried.add(place);
                    return request.get();
                } catch (MissingObjectException absent) {
                    throw absent;
                } catch (TidemarkException e) {
                    failure = failure == null || !place.isAbandoned() ? e : failure;
                    List<NamedPlace> untried = placesNowAround(location).stream()
                            .filter(other -> !tried.contains(other))
                            .toList();
                    if (untried.isEmpty()) {
                        throw namingTheFile(failure);
                    }
                    place = untried.getLast();
                }
            }
        }

        /** As the cluster's own store reports a denial, so that the follower is asked whether the file is gone. */
        private TidemarkException namingTheFile(TidemarkException failure) {
            return failure instanceof StoreFault fault && fault.kind() == StoreFault.Kind.DENIED
                    ? new DamagedObjectException(location, "access to it is denied. " + fault.getMessage(), fault)
                    : failure;
        }
    }

    static Stream<String> placesOf(TableMetadata metadata) {
        return Stream.of(
                        metadata.location(),
                        metadata.properties().get(TableProperties.WRITE_DATA_LOCATION),
                        metadata.properties().get(TableProperties.WRITE_METADATA_LOCATION))
                .filter(Objects::nonNull)
                .map(Locations::withPlainScheme)
                .filter(Locations::isS3Uri)
                .map(Locations::asFolder);
    }

    /** From the innermost to the first that still has a table. */
    private List<NamedPlace> placesAround(String location) {
        List<String> folders = foldersOf(location);
        if (folders.stream().noneMatch(known::containsKey)) {
            folders.forEach(this::readNotes);
        }
        List<NamedPlace> places =
                folders.stream().map(known::get).filter(Objects::nonNull).toList();
        return places.stream()
                .limit(places.stream().takeWhile(NamedPlace::isAbandoned).count() + 1)
                .toList();
    }

    /** With those that other nodes have noted since this one first looked. */
    private List<NamedPlace> placesNowAround(String location) {
        long now = scheduler.nanoTime();
        rereadNanos.values().removeIf(then -> now - then > GAP_OF_REREADS.toNanos());
        foldersOf(location).stream()
                .filter(folder -> !known.containsKey(folder) && rereadNanos.putIfAbsent(folder, now) == null)
                .forEach(this::readNotes);
        return placesAround(location);
    }

    /** Innermost first. */
    private List<String> foldersOf(String location) {
        if (catalogs.isEmpty() || !Locations.isS3Uri(location) || allowed.allows(location)) {
            return List.of();
        }
        return IntStream.range("s3://".length(), location.length())
                .filter(i -> location.charAt(i) == '/')
                .mapToObj(i -> location.substring(0, i + 1))
                .toList()
                .reversed();
    }

    private void readNotes(String place) {
        for (ObjectInfo note : inner.list(notesOn(place), Integer.MAX_VALUE)) {
            JsonNode table = Json.parse(new String(inner.get(note.location()), StandardCharsets.UTF_8));
            if (catalogs.containsKey(table.path("catalog").asText())) {
                remember(
                        place,
                        new SourceName(
                                table.path("catalog").asText(),
                                table.path("table").asText()));
            }
        }
    }

    private void remember(String place, SourceName table) {
        known.compute(place, (_, old) -> {
            NamedPlace named =
                    old != null ? old : new NamedPlace(inner, place, catalogs, () -> readNotes(place), scheduler);
            named.tables().add(table);
            return named;
        });
    }

    private static String notesOn(String place) {
        return NOTES + UUID.nameUUIDFromBytes(place.getBytes(StandardCharsets.UTF_8)) + "/";
    }
}
