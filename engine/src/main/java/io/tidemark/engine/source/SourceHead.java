package io.tidemark.engine.source;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** A source's metadata, as one look at its catalog found it. */
public interface SourceHead {
    /** A snapshot became the current one, by its commit, a rollback or the publishing of a branch. */
    record Logged(long snapshotId, long sinceMillis) {}

    String uuid();

    /** The same for a table that follows the source. Throws {@code invalid} if another source has taken that one's place. */
    default SourceHead seenBy(TableState state) {
        Objects.requireNonNull(state.following()).checkSameSource(uuid());
        return atLevel(state.header().level());
    }

    /** With only the columns that a table of this feature level can hold. */
    default SourceHead atLevel(int level) {
        return this;
    }

    /** What the table is to keep for the next {@link #seenBy}, since the source could not tell it cheaply. */
    default String memory() {
        return "";
    }

    /** Why some columns or fields are left out of the schema, by their paths. */
    default Map<String, String> unreadable() {
        return Map.of();
    }

    /** Those paths, and the ones that were unreadable in some snapshot after the last one followed. */
    default Set<String> unreadableLately() {
        return unreadable().keySet();
    }

    /** The columns by which the source's writers name the rows that they replace. */
    default List<String> identifiers() {
        return List.of();
    }

    /** Whether files of one type are read as the other, beyond the widenings that every format has. */
    default boolean widens(Type from, Type to) {
        return false;
    }

    /** Whether a change of type is none, or a widening. */
    default boolean keepsValues(Type from, Type to) {
        return from.equals(to)
                || (from.nested() && from.getClass() == to.getClass())
                || (from == Type.Primitive.INT && to == Type.Primitive.LONG)
                || (from == Type.Primitive.FLOAT && to == Type.Primitive.DOUBLE)
                || (from instanceof Type.Decimal narrow
                        && to instanceof Type.Decimal wide
                        && narrow.scale() == wide.scale()
                        && narrow.precision() <= wide.precision())
                || widens(from, to);
    }

    /** The columns that a snapshot was made with. Empty if they are unknown, or those of the last one followed. */
    default Optional<Schema> schemaOf(SourceSnapshot snapshot) {
        return Optional.empty();
    }

    /** Likewise for any that the table retains, if a change of its columns could have gone unnoticed. It makes no request. */
    default Optional<Schema> schemaOfFollowed(long snapshotId) {
        return Optional.empty();
    }

    /** The columns that files may have been written with since that snapshot, also in expired ones. Empty if some are unknown. */
    default Optional<List<Schema>> schemasSince(SourceSnapshot followed) {
        return Optional.of(List.of());
    }

    /** Whether a field that the table lacks has come back under its id, with another type than in some retained snapshot. */
    default boolean retypesADroppedField() {
        return false;
    }

    /** The ids that have passed to another field since the last snapshot followed. */
    default Set<Integer> displacedIds() {
        return Set.of();
    }

    /** Whether a deletion vector belongs to one entry of the list of files, and not to every entry of its path. */
    default boolean tiesVectorsToEntries() {
        return false;
    }

    /** These, and the fields in them at any depth. */
    static Stream<Column> fieldsIn(List<Column> columns) {
        return columns.stream()
                .flatMap(column -> Stream.concat(Stream.of(column), fieldsIn(Types.children(column.type()))));
    }

    /** With no key, and with every column optional, since the source may make it so at any time. */
    Schema schema();

    /**
     * All that a worker needs to read any of these snapshots.
     *
     * @param spelled whether entries get their {@code spelling}
     */
    String layout(boolean spelled);

    /** The layout by which a table that follows the source reads it. */
    default String layoutFor(TableState state) {
        return layout(Objects.requireNonNull(state.following()).spelled());
    }

    /** The folders that its writers use, and those that its metadata shows them to have used, as the source spells them. */
    default List<String> places() {
        return List.of();
    }

    /** Of the main branch. */
    SourceSnapshot current();

    /** A digest of all that a follower takes from a look, so that a table need not be open to tell that nothing is new. */
    default String mark() {
        return digest(List.of(uuid(), current(), log().getLast(), schema(), new TreeMap<>(unreadable()), layout(true)));
    }

    static String digest(List<?> parts) {
        return UUID.nameUUIDFromBytes(parts.toString().getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "");
    }

    /** The listing that all shares of one census get. It may make requests. */
    default String planCensus(SourceSnapshot snapshot) {
        return snapshot.listing();
    }

    /** Empty once the source has expired it. */
    Optional<SourceSnapshot> find(long snapshotId);

    default boolean has(long snapshotId) {
        return find(snapshotId).isPresent();
    }

    /** The snapshots to follow next, oldest first, if the source has one line of them. Otherwise the log must tell. */
    default Optional<List<SourceSnapshot>> after(SourceSnapshot followed) {
        return Optional.empty();
    }

    /** Oldest first, as far back as the source remembers. It ends with the current snapshot. */
    List<Logged> log();

    /** Whether what changed since a followed snapshot can still be asked for. A move keeps its id, and rules that out. */
    default boolean stillHas(SourceSnapshot followed) {
        return find(followed.id()).isPresent();
    }

    /** Whether files get their values by the same rules as when that snapshot was followed. */
    default boolean bindsAsAt(SourceSnapshot followed) {
        return true;
    }

    /** Whether an earlier release may have guessed values of that snapshot, and so of any before it. It is then not bound as now. */
    default boolean mayHaveMisread(SourceSnapshot followed) {
        return false;
    }

    /** Whether an earlier release may have dropped files of that snapshot, or of any before it. */
    default boolean mayHaveDroppedFiles(SourceSnapshot followed) {
        return false;
    }

    /** The ids of the columns that some files get from their partition, even if they hold them. */
    default Set<Integer> columnsInPartitions() {
        return Set.of();
    }

    /** Whether other rules could give other values to a file that is bound so. */
    default boolean mayBindOtherwise(Binding binding, Provenance provenance) {
        return binding.names() != null;
    }

    /** The same head with a layout and a memory that tell two spellings of a path apart, if this one does not. */
    default Optional<SourceHead> withExactPaths(int level) {
        return Optional.empty();
    }

    /** The spelling that an entry had before {@link #withExactPaths}. */
    default long inexactSpellingOf(SourceFile entry) {
        return entry.provenance().spelling();
    }

    /** An object of the current snapshot's metadata that is there only while the store of this file is. */
    default Optional<String> witnessFor(String location) {
        return Optional.empty();
    }

    /**
     * The present columns whose name, or that of a field in them, meant another one when this snapshot was made. Empty if the
     * source cannot tell.
     */
    default Optional<Set<String>> namesReusedSince(long snapshotId) {
        return Optional.of(Set.of());
    }

    /** Likewise, for any schema that the source remembers. */
    default Set<String> namesEverReused() {
        return Set.of();
    }

    /** Tells a snapshot from one of a restored source, and from itself under other rules. No expiry of earlier ones changes it. */
    default String identityOf(SourceSnapshot snapshot) {
        return snapshot.id() + " " + snapshot.listing();
    }

    /** Counts the commits to all branches. It is 0 where the source does not. */
    default long sequenceOf(SourceSnapshot snapshot) {
        return 0;
    }
}
