package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.SourceName;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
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

    private final ImportPolicy allowed;
    private final Scheduler scheduler;
    private final Map<String, Map<String, String>> catalogs = new TreeMap<>();
    private final Map<String, NamedPlace> known = new ConcurrentHashMap<>();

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
        return placeOf(location).isPresent();
    }

    /** Whether this very catalog has. */
    public boolean has(String catalog, String location) {
        return catalogs.containsKey(catalog)
                && placeOf(location).filter(place -> place.isNamedBy(catalog)).isPresent();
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
    public List<ObjectInfo> listAfter(String folder, String after, int limit) {
        return holder(folder).listAfter(folder, after, limit);
    }

    /** Leaves the cluster's store open. */
    @Override
    public void close() {
        known.values().forEach(NamedPlace::close);
    }

    @Override
    protected ObjectStore holder(String location) {
        return placeOf(location).<ObjectStore>map(place -> place).orElse(inner);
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

    /** The innermost. */
    private Optional<NamedPlace> placeOf(String location) {
        if (catalogs.isEmpty() || !Locations.isS3Uri(location) || allowed.allows(location)) {
            return Optional.empty();
        }
        List<String> folders = IntStream.range("s3://".length(), location.length())
                .filter(i -> location.charAt(i) == '/')
                .mapToObj(i -> location.substring(0, i + 1))
                .toList()
                .reversed();
        if (folders.stream().noneMatch(known::containsKey)) {
            folders.forEach(this::readNotes);
        }
        return folders.stream().map(known::get).filter(Objects::nonNull).findFirst();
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
