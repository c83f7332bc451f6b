package io.tidemark.engine.commit;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.part.UploadName;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.Slice;
import io.tidemark.store.WholeObjects;
import io.tidemark.timeline.change.SnapshotTerms;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.VectorRef;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Files that the Iceberg catalog has inspected for a commit, because only it knows how their fields are bound.
 *
 * @param tableId the table that they were inspected for
 * @param deleted rows that an imported table had deleted already
 * @param partsAfter how many of the commit's last parts go after the files. None of them is empty.
 * @param keysUnwrittenSince if set, the commit is refused when one after this instant may have written one of its keys
 * @param leftOut the ids of fields whose nulls in these files are fillers
 * @param keysAreNew its server has found no live row of these keys, so the commit can wipe no value
 * @param onlyDeletesRefuse of the commits after {@code keysUnwrittenSince}
 */
public record CatalogFiles(
        String tableId,
        List<ParquetSource> sources,
        @Nullable Deleted deleted,
        SnapshotTerms terms,
        int partsAfter,
        @Nullable Long keysUnwrittenSince,
        @Nullable List<Integer> leftOut,
        @Since(CatalogFiles.LEVEL_OF_NEW_KEYS) boolean keysAreNew,
        @Since(CatalogFiles.LEVEL_OF_KEPT_KEYS) boolean onlyDeletesRefuse) {
    static final int LEVEL_OF_KEPT_KEYS = 7;
    static final int LEVEL_OF_NEW_KEYS = 6;

    public CatalogFiles(String tableId, List<ParquetSource> sources, @Nullable Deleted deleted, SnapshotTerms terms) {
        this(tableId, sources, deleted, terms, 0, null);
    }

    public CatalogFiles(
            String tableId,
            List<ParquetSource> sources,
            @Nullable Deleted deleted,
            SnapshotTerms terms,
            int partsAfter,
            @Nullable Long keysUnwrittenSince) {
        this(tableId, sources, deleted, terms, partsAfter, keysUnwrittenSince, null, false, false);
    }

    /** For files that have passed {@link LiveKeys} in that state. */
    public CatalogFiles withKeysNewIn(TableState table) {
        boolean understood = table.header().level() >= LEVEL_OF_NEW_KEYS;
        return new CatalogFiles(
                tableId, sources, deleted, terms, partsAfter, unlessRuledOut(table), null, understood, false);
    }

    /** For files that have passed {@link DeletedKeys} in that state. */
    public CatalogFiles withKeysKeptIn(TableState table) {
        boolean understood = table.header().level() >= LEVEL_OF_KEPT_KEYS;
        return new CatalogFiles(
                tableId, sources, deleted, terms, partsAfter, unlessRuledOut(table), leftOut, false, understood);
    }

    /** Some terms rule out every later write themselves. */
    private @Nullable Long unlessRuledOut(TableState checked) {
        return terms.unchangedSince() == null ? checked.instant() : null;
    }

    /** For files that may replace rows. A sequencer of 0.5.0 must be told of the table's own doubts too. */
    public CatalogFiles leavingOut(TableHeader table, List<Integer> fields) {
        List<Integer> doubted = Fillers.fieldsOf(table, fields);
        return doubted.isEmpty()
                ? this
                : new CatalogFiles(
                        tableId,
                        sources,
                        deleted,
                        terms,
                        partsAfter,
                        keysUnwrittenSince,
                        doubted,
                        false,
                        onlyDeletesRefuse);
    }

    /** The ids of the fields whose nulls may be fillers. An import has no snapshot of a client's, and no fillers. */
    List<Integer> fillersIn(TableHeader table) {
        return terms.id() == 0 || keysAreNew
                ? List.of()
                : Fillers.fieldsOf(table, Objects.requireNonNullElse(leftOut, List.of()));
    }

    /** @param vectors by place in {@code sources}, all in objects of the upload */
    public record Deleted(UploadName upload, Map<Integer, VectorRef> vectors) {}

    boolean hasObjectsInStore() {
        return deleted != null || !sources.stream().allMatch(ParquetSource::outsideStore);
    }

    /** The server that inspected them may have another store than the sequencer. */
    void requireStored(Storage node) {
        Stream<Slice> files = sources.stream()
                .filter(source -> !source.outsideStore())
                .map(source -> new Slice(source.location(), 0, source.size()));
        Stream<Slice> vectors = deleted == null
                ? Stream.empty()
                : deleted.vectors.values().stream().map(VectorRef::slice);
        WholeObjects.firstFlaw(node.store(), node.scheduler(), Stream.concat(files, vectors))
                .ifPresent(flaw -> {
                    throw ErrorCode.INVALID.error("Invalid commit: in the store of the table's sequencer, " + flaw);
                });
    }

    /** Takes the commit's parts followed by these files. */
    void putInOrder(List<OfferedPart> parts) {
        Collections.rotate(parts.subList(parts.size() - sources.size() - partsAfter, parts.size()), -partsAfter);
    }

    /** Returns the locations that the commit uses up, if the table may read them: the files', and those that they are copies of. */
    List<String> checkedLocations(String id, ImportPolicy imports, List<String> originals) {
        if (!id.equals(tableId)) {
            throw ErrorCode.NOT_FOUND.error("The table was dropped during the commit");
        }
        TablePaths paths = new TablePaths(id);
        if (deleted != null
                && !deleted.vectors.values().stream()
                        .allMatch(vector ->
                                paths.uploadOf(vector.slice().location()).equals(Optional.of(deleted.upload)))) {
            throw ErrorCode.INVALID.error("Invalid commit: its deletion vectors are not in its upload");
        }
        List<String> locations = Stream.concat(sources.stream().map(ParquetSource::location), originals.stream())
                .toList();
        for (String location : locations) {
            if (!location.equals(
                    location.startsWith(paths.incoming()) ? Locations.requireKey(location) : imports.check(location))) {
                throw ErrorCode.INVALID.error("Invalid location '" + location + "': it is not in its canonical form");
            }
        }
        return locations;
    }
}
