package io.tidemark.iceberg.follow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceHead.Logged;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Column.OlderFiles;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type.Primitive;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * A source's metadata file in the engine's terms. A snapshot's listing also says where the table lay and by which rules
 * its files were bound, in fields that Iceberg's parser and earlier releases ignore.
 *
 * @param place where the table's location leads
 * @param level the feature level of the table that follows it
 * @param knowsDefaults the source has had some, and that table reads them
 */
record IcebergHead(
        String catalog,
        TableMetadata metadata,
        SourceColumns columns,
        String place,
        String rules,
        int level,
        boolean knowsDefaults)
        implements SourceHead {
    static final String PLACE = "tidemark-place";
    static final String RULES = "tidemark-rules";

    /** Its files' bindings tell a partition of nulls from a missing column, which has the default. */
    private static final String KNOWS_DEFAULTS = "tidemark-defaults";

    IcebergHead(String catalog, TableMetadata metadata, String place) {
        this(catalog, metadata, place, FeatureLevel.NEWEST);
    }

    private IcebergHead(String catalog, TableMetadata metadata, String place, int level) {
        this(
                catalog,
                metadata,
                SourceColumns.of(metadata, metadata.schema(), level),
                place,
                SourceLayout.rules(metadata),
                level,
                level >= OlderFiles.FEATURE_LEVEL
                        && SourceLayout.defaultedFields(metadata).findAny().isPresent());
    }

    @Override
    public SourceHead atLevel(int other) {
        return other == level ? this : new IcebergHead(catalog, metadata, place, other);
    }

    @Override
    public String uuid() {
        return Objects.requireNonNullElse(metadata.uuid(), "");
    }

    @Override
    public List<String> places() {
        return SourcePaths.foldersOf(metadata);
    }

    @Override
    public Schema schema() {
        return new Schema(columns.readable(), List.of());
    }

    @Override
    public Optional<Schema> schemaOf(SourceSnapshot snapshot) {
        return schemaOfFollowed(snapshot.id());
    }

    @Override
    public Optional<Schema> schemaOfFollowed(long snapshotId) {
        return Optional.ofNullable(metadata.snapshot(snapshotId))
                .map(org.apache.iceberg.Snapshot::schemaId)
                .map(metadata.schemasById()::get)
                .or(() -> Optional.of(metadata.schema())
                        .filter(_ -> metadata.schemas().size() == 1))
                .map(then -> then.schemaId() == metadata.currentSchemaId() ? schema() : withDefaults(then));
    }

    private Schema withDefaults(org.apache.iceberg.Schema then) {
        return new Schema(SourceColumns.of(metadata, then, FeatureLevel.NEWEST).readable(), List.of());
    }

    @Override
    public Optional<List<Schema>> schemasSince(SourceSnapshot followed) {
        int known = listingOf(followed).path("schema-id").asInt(-1);
        return Optional.of(metadata.schemas().stream()
                .filter(later -> later.schemaId() > known)
                .map(this::withDefaults)
                .toList());
    }

    @Override
    public Map<String, String> unreadable() {
        return columns.unreadable();
    }

    @Override
    public List<String> identifiers() {
        Set<Integer> ids = metadata.schema().identifierFieldIds();
        List<String> names = columns.readable().stream()
                .filter(column -> ids.contains(column.id()))
                .map(Column::name)
                .toList();
        return names.size() == ids.size() ? names : List.of();
    }

    @Override
    public String layout(boolean spelled) {
        return ((ObjectNode) Json.parse(SourceLayout.describe(metadata, spelled)))
                .put("catalog", catalog)
                .toString();
    }

    static String catalogIn(String layout) {
        return Json.parse(layout).path("catalog").asText();
    }

    @Override
    public SourceSnapshot current() {
        org.apache.iceberg.Snapshot current = metadata.currentSnapshot();
        return current == null ? SourceSnapshot.none(metadata.lastUpdatedMillis()) : describe(current);
    }

    @Override
    public Optional<SourceSnapshot> find(long snapshotId) {
        return snapshotId == SourceSnapshot.NO_ID
                ? Optional.empty()
                : Optional.ofNullable(metadata.snapshot(snapshotId)).map(this::describe);
    }

    @Override
    public List<Logged> log() {
        List<Logged> log = new ArrayList<>();
        metadata.snapshotLog().forEach(entry -> log.add(new Logged(entry.snapshotId(), entry.timestampMillis())));
        SourceSnapshot current = current();
        if (log.isEmpty() || log.getLast().snapshotId() != current.id()) {
            log.add(new Logged(current.id(), current.timeMillis()));
        }
        return log;
    }

    /** Nessie shows only the current snapshot, though the manifests of the one before are still there to compare. */
    @Override
    public boolean stillHas(SourceSnapshot followed) {
        JsonNode then = listingOf(followed);
        return find(followed.id())
                .map(IcebergHead::listingOf)
                .map(now -> Stream.of("manifest-list", "manifests", PLACE)
                        .allMatch(field -> now.path(field).equals(then.path(field))))
                .orElseGet(() -> sequenceOf(followed) > 0
                        && sequenceOf(current()) > sequenceOf(followed)
                        && then.path(PLACE).asText().equals(place));
    }

    @Override
    public boolean bindsAsAt(SourceSnapshot followed) {
        return listingOf(followed).path(RULES).asText().equals(rules) && !mayHaveMisread(followed);
    }

    @Override
    public boolean mayHaveMisread(SourceSnapshot followed) {
        JsonNode listing = listingOf(followed);
        return !listing.has(KNOWS_DEFAULTS)
                && metadata.schemasById().get(listing.path("schema-id").asInt(-1))
                        instanceof org.apache.iceberg.Schema then
                && isPartitionedByADefault(then);
    }

    @Override
    public boolean mayBindOtherwise(Binding binding, Provenance provenance) {
        return binding.names() != null || isPartitionedByADefault(metadata.schema());
    }

    @Override
    public Set<Integer> columnsInPartitions() {
        return metadata.specs().stream()
                .flatMap(spec -> spec.fields().stream())
                .filter(field -> field.transform().isIdentity())
                .map(PartitionField::sourceId)
                .collect(Collectors.toSet());
    }

    private boolean isPartitionedByADefault(org.apache.iceberg.Schema schema) {
        return level >= OlderFiles.FEATURE_LEVEL
                && SourceLayout.partitionSources(metadata)
                        .anyMatch(id ->
                                schema.findField(id) instanceof NestedField field && field.initialDefault() != null);
    }

    @Override
    public boolean widens(io.tidemark.format.schema.Type from, io.tidemark.format.schema.Type to) {
        return metadata.formatVersion() >= 3 && from == Primitive.DATE && to == Primitive.TIMESTAMP;
    }

    /** Some libraries take an expired parent out of its child. */
    @Override
    public String identityOf(SourceSnapshot snapshot) {
        JsonNode listing = listingOf(snapshot);
        return snapshot.id() + " "
                + Stream.of("manifest-list", "timestamp-ms", PLACE, RULES)
                        .map(listing::path)
                        .toList();
    }

    @Override
    public long sequenceOf(SourceSnapshot snapshot) {
        return listingOf(snapshot).path("sequence-number").asLong();
    }

    @Override
    public Optional<Set<String>> namesReusedSince(long snapshotId) {
        return snapshotId == SourceSnapshot.NO_ID
                ? Optional.of(Set.of())
                : Optional.ofNullable(metadata.snapshot(snapshotId))
                        .map(org.apache.iceberg.Snapshot::schemaId)
                        .map(metadata.schemasById()::get)
                        .map(this::namesReusedSince);
    }

    @Override
    public Set<String> namesEverReused() {
        return metadata.schemas().stream()
                .flatMap(then -> namesReusedSince(then).stream())
                .collect(Collectors.toSet());
    }

    private Set<String> namesReusedSince(org.apache.iceberg.Schema then) {
        return then.schemaId() == metadata.currentSchemaId()
                ? Set.of()
                : reused(metadata.schema().columns(), then.columns(), then)
                        .map(NestedField::name)
                        .filter(name ->
                                columns.readable().stream().map(Column::name).anyMatch(name::equals))
                        .collect(Collectors.toSet());
    }

    /** Those of one level's fields whose name, or that of a field in them, meant another one in that schema. */
    private static Stream<NestedField> reused(
            List<NestedField> now, List<NestedField> before, org.apache.iceberg.Schema then) {
        Set<String> names = now.stream().map(NestedField::name).collect(Collectors.toSet());
        Map<String, Integer> ids = before.stream().collect(Collectors.toMap(NestedField::name, NestedField::fieldId));
        // SQL engines ignore case, so a name that has gone may have come back in another.
        Map<String, Integer> gone = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        before.stream().filter(old -> !names.contains(old.name())).forEach(old -> gone.put(old.name(), old.fieldId()));
        return now.stream()
                .filter(field -> (ids.getOrDefault(field.name(), gone.get(field.name())) instanceof Integer id
                                && id != field.fieldId())
                        || (field.type() instanceof Type.NestedType nested
                                && then.findType(field.fieldId()) instanceof Type.NestedType earlier
                                && reused(nested.fields(), earlier.fields(), then)
                                        .findAny()
                                        .isPresent()));
    }

    static JsonNode listingOf(SourceSnapshot snapshot) {
        return snapshot.listing().isEmpty() ? Json.object() : Json.parse(snapshot.listing());
    }

    /** A source in a Tidemark catalog has barriers, which hold no commit. Passing over one would count as a gap. */
    private long parentOf(org.apache.iceberg.Snapshot snapshot) {
        Long id = snapshot.parentId();
        for (int left = metadata.snapshots().size(); id != null && left > 0; left--) {
            org.apache.iceberg.Snapshot parent = metadata.snapshot(id);
            if (parent == null || parent.summary() == null || !parent.summary().containsKey(MetadataJson.BARRIER)) {
                break;
            }
            id = parent.parentId();
        }
        return Objects.requireNonNullElse(id, SourceSnapshot.NO_ID);
    }

    private SourceSnapshot describe(org.apache.iceberg.Snapshot snapshot) {
        ObjectNode listing = ((ObjectNode) Json.parse(SnapshotParser.toJson(snapshot, false)))
                .put(PLACE, place)
                .put(RULES, rules);
        if (knowsDefaults) {
            listing.put(KNOWS_DEFAULTS, true);
        }
        return new SourceSnapshot(
                snapshot.snapshotId(),
                parentOf(snapshot),
                snapshot.timestampMillis(),
                Objects.requireNonNullElse(snapshot.operation(), "commit"),
                listing.toString());
    }
}
