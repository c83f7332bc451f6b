package io.tidemark.delta;

import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.util.VectorUtils;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import java.net.URI;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/** Reads a table's commits, checkpoints and deletion vectors. */
record DeltaReader(TableFolder table, DeltaLayout layout) implements SourceReader {
    /** One request, however large the table. */
    @Override
    public Optional<Difference> changes(SourceSnapshot from, SourceSnapshot to, int most) {
        if (to.parentId() != from.id()) {
            return Optional.empty();
        }
        return table.reading(() -> {
            Map<String, FileAction> adds = new LinkedHashMap<>();
            Map<String, FileAction> removes = new LinkedHashMap<>();
            AtomicBoolean told = new AtomicBoolean(true);
            new VersionParts(table).forEachLine(Commit.Mark.parse(to.listing()), line -> {
                FileAction action = line.add() == null ? line.remove() : line.add();
                if (action != null && told.get()) {
                    FileAction twin = (line.add() == null ? removes : adds).put(action.name(), action);
                    FileAction opposite = (line.add() == null ? adds : removes).get(action.name());
                    // Of two actions on one key the later counts, which only a replay shows.
                    told.set((twin == null || twin.equals(action))
                            && (opposite == null || !opposite.key().equals(action.key()))
                            && adds.size() + removes.size() <= 2 * most);
                }
            });
            return told.get()
                    ? Optional.of(new Difference(entries(adds, removes), entries(removes, adds), List.of(), true))
                    : Optional.empty();
        });
    }

    @Override
    public List<SourcePart> parts(String listing) {
        return table.reading(() -> new VersionParts(table).of(Commit.Mark.parse(listing)));
    }

    @Override
    public List<SourceFile> files(SourcePart part, Predicate<SourceFile> goesOn) {
        List<SourceFile> files = new ArrayList<>();
        table.reading(() -> new VersionParts(table)
                .read(part)
                .flatMap(add -> add.entries(table, layout.exactPaths()).stream())
                .allMatch(file -> files.add(file) && goesOn.test(file)));
        return files;
    }

    /** By Kernel's replay of the log. Shares divide a planned checkpoint by its rows, and all else by path. */
    @Override
    public Census census(String listing, int share, int shares) {
        Commit.Mark listed = Commit.Mark.parse(listing);
        List<SourceFile> data = new ArrayList<>();
        List<SourceFile> deletes = new ArrayList<>();
        Map<SourceFile, List<SourceFile>> vectors = new IdentityHashMap<>();
        return table.reading(() -> {
            List<ObjectInfo> planned = DeltaJson.read(listing, CensusPlan.class).log();
            LogListing log = planned == null ? new LogListing(table) : new LogListing(table, planned);
            boolean byRows = planned != null && shares > 1;
            Kernel whole = new Kernel(table, log, 0, 1);
            (byRows ? new Kernel(table, log, share, shares) : whole).replay(listed.version(), (add, fromParquet) -> {
                if ((byRows && fromParquet) || Math.floorMod(add.getPath().hashCode(), shares) == share) {
                    List<SourceFile> entries = actionOf(add).entries(table, layout.exactPaths());
                    List<SourceFile> vector = entries.subList(1, entries.size());
                    deletes.addAll(vector);
                    data.add(entries.getFirst());
                    vectors.put(entries.getFirst(), vector);
                }
            });
            if (share == 0 && shares > 1) {
                deletes.clear();
                whole.replay(listed.version(), (add, _) -> {
                    if (add.getDeletionVector().isPresent()) {
                        deletes.add(actionOf(add)
                                .entries(table, layout.exactPaths())
                                .getLast());
                    }
                });
            }
            new VersionParts(table).forEachLine(listed, _ -> {});
            return new Census(data, deletes, file -> vectors.getOrDefault(file, List.of()));
        });
    }

    @Override
    public boolean applies(SourceFile deletes, String dataLocation, Provenance data) {
        return data.nameOf(dataLocation).equals(deletes.referenced());
    }

    @Override
    public ParquetSource inspect(SourceFile file, Schema schema) {
        return table.parquet()
                .inspectFooterForSpark(file.location(), schema, fields -> layout.bind(file, schema, fields));
    }

    @Override
    public Map<String, RoaringBitmap> positions(SourceFile file) {
        SourceFile.Deletes deletes = Objects.requireNonNull(file.deletes());
        Slice blob = Objects.requireNonNull(deletes.blob());
        return Map.of(
                Objects.requireNonNull(deletes.referenced()), table.reading(() -> StoredVector.read(table, blob)));
    }

    @Override
    public List<Column> columns(List<Integer> ids) {
        throw new IllegalStateException("Delta has no equality deletes");
    }

    private static FileAction actionOf(AddFile add) {
        StoredVector vector = add.getDeletionVector()
                .map(found -> new StoredVector(
                        found.getStorageType(),
                        found.getPathOrInlineDv(),
                        found.getOffset().orElse(null),
                        found.getSizeInBytes(),
                        found.getCardinality()))
                .orElse(null);
        return new FileAction(
                URI.create(add.getPath()), VectorUtils.toJavaMap(add.getPartitionValues()), add.getSize(), vector);
    }

    /** A file that one commit removes and adds only gets another vector. */
    private List<SourceFile> entries(Map<String, FileAction> actions, Map<String, FileAction> opposites) {
        return actions.values().stream()
                .flatMap(action -> action.entries(table, layout.exactPaths()).stream()
                        .skip(
                                opposites.get(action.name()) instanceof FileAction other
                                                && other.partition().equals(action.partition())
                                                && other.size() == action.size()
                                        ? 1
                                        : 0))
                .toList();
    }
}
