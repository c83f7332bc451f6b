package io.tidemark.engine.commit;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.PathValues;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.commit.SharedInspection.Offer;
import io.tidemark.engine.task.Output;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TakeIn;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.Omissions;
import io.tidemark.format.part.Part;
import io.tidemark.format.part.RankedKeys;
import io.tidemark.format.part.Ranks;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.part.UploadName;
import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.ComingPart;
import io.tidemark.format.tail.KeySetBuilder;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.WholeObjects;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes parts of files that others wrote, from their footers and keys. It takes one step for each file, so a large
 * commit is {@linkplain Scheduler#bound bounded}.
 */
final class FileParts {
    /** A hash and a compressed key, each held twice while the key set is sealed. */
    private static final long BYTES_PER_KEY = 48;

    /** An import may name 400,000 files, and each waits for two small requests. */
    private static final int PARALLEL_FOOTERS = 256;
    /** These hardly wait, and hundreds of busy threads starve the pings until another server takes the table. */
    private static final int PARALLEL_FOOTERS_IN_FOLDERS = 8;

    /** The server also has the workers' results to take. */
    private static final int PARALLEL_FOOTERS_BESIDE_WORKERS = 32;

    private static final int PARALLEL_KEY_READS = 8;

    /** Any reader can afford to read a smaller key set from its file again, if the store has dropped it. */
    private static final int MOST_UNCHECKED_BYTES = 1 << 20;

    /** A key set that is not checked names its file until it is settled, which doubles what it takes of the heap. */
    private static final int MOST_UNCHECKED_FILES = 256;

    @SuppressWarnings("ArrayRecordComponent")
    private record StoredKeys(KeysRef keys, byte[] bytes) {}

    private final Leadership leader;
    private final Storage node;
    private final ParquetFiles parquet;
    private final TableSpec table;
    private final UploadName upload;

    /** @param upload names the key sets */
    FileParts(Leadership leader, ObjectStore store, TableSpec table, UploadName upload) {
        this.leader = leader;
        this.node = leader.term().node().during(TakeIn.of(store));
        this.parquet = node.parquet();
        this.table = table;
        this.upload = upload;
    }

    List<ParquetSource> inspect(List<String> files) {
        boolean inFolders = files.stream().allMatch(Locations::isFileUri);
        SharedInspection shared = new SharedInspection(
                node, leader.term().board(), leader.term().state().id(), table.schema());
        boolean sharing = shared.isWorthwhile(files.size());
        int parallelism =
                inFolders ? PARALLEL_FOOTERS_IN_FOLDERS : sharing ? PARALLEL_FOOTERS_BESIDE_WORKERS : PARALLEL_FOOTERS;
        return shared.inspect(
                files.stream().map(file -> new Offer(file, Binding.BY_NAME)).toList(),
                some -> node.scheduler().map(some, parallelism, file -> inspect(file.location())));
    }

    List<OfferedPart> withoutKeys(List<ParquetSource> sources) {
        return sources.stream()
                .map(source -> new OfferedPart(new Part(source, null, Map.of()), new Omissions()))
                .toList();
    }

    List<OfferedPart> withKeys(List<ParquetSource> sources) {
        Commit.requireFewEnoughToUpsert(sources);

        boolean few = sources.size() <= MOST_UNCHECKED_FILES;
        return node.scheduler().map(sources, PARALLEL_KEY_READS, source -> offer(source, few));
    }

    private OfferedPart offer(ParquetSource source, boolean oneOfFew) {
        node.scheduler().betweenSteps();
        List<Column> columns = table.schema().columns();
        ParquetReader file;
        List<Column> lacking;
        try {
            file = parquet.open(source);
            // A path that gives null has said so.
            Set<Integer> inPath = PathValues.of(source.location()).columnsIn(table.schema());
            lacking = file.lacking(columns).stream()
                    .filter(field -> !inPath.contains(field.id()))
                    .toList();
        } catch (DamagedObjectException unreadable) {
            throw invalid(unreadable);
        }
        if (!table.schema().ranked()) {
            return OfferedPart.lacking(
                    new Part(source, storeKeys(source, file, oneOfFew).keys(), Map.of()), lacking);
        }
        CompletableFuture<Ranks> ranks = node.scheduler().fork(() -> readRanks(source, file));
        StoredKeys stored = storeKeys(source, file, oneOfFew);
        return OfferedPart.lacking(new Part(source, stored.keys(), Map.of()), lacking)
                .with(RankedKeys.of(
                        stored.keys(), stored.bytes(), () -> node.scheduler().await(ranks)));
    }

    private Ranks readRanks(ParquetSource source, ParquetReader file) {
        try {
            return Ranks.readFrom(file, table.schema().rankColumn());
        } catch (DamagedObjectException unreadable) {
            throw invalid(unreadable);
        } catch (TidemarkException e) {
            throw e.code() == ErrorCode.INVALID
                    ? e.code().error("Cannot take " + source.location() + ". " + e.getMessage(), e)
                    : e;
        }
    }

    private ParquetSource inspect(String file) {
        node.scheduler().betweenSteps();
        try {
            return parquet.inspect(file, table.schema());
        } catch (DamagedObjectException unreadable) {
            throw invalid(unreadable);
        }
    }

    private StoredKeys storeKeys(ParquetSource source, ParquetReader file, boolean oneOfFew) {
        return HeapGate.during(
                node.scheduler(),
                BYTES_PER_KEY * source.rows(),
                "the record keys of " + source.location(),
                () -> readAndStoreKeys(source, file, oneOfFew));
    }

    private StoredKeys readAndStoreKeys(ParquetSource source, ParquetReader file, boolean oneOfFew) {
        leader.hashes().coming().add(table.id(), new ComingPart(new Part(source, null, Map.of()), "", new byte[0]));
        KeySetBuilder keys = new KeySetBuilder();
        try {
            file.readKeys(table.schema().keyColumns(), keys::add);
        } catch (DamagedObjectException unreadable) {
            throw invalid(unreadable);
        }
        byte[] bytes = keys.finish();
        String location = new Output(new TablePaths(table.id()).upload(upload, ""))
                .names(node, "keys")
                .get();
        node.scheduler().map(Twins.ofKeysOfRows(node.store(), location), 2, copy -> {
            node.store().put(copy, bytes);
            return copy;
        });
        KeysRef.Source standIn = null;
        if (oneOfFew
                && bytes.length <= MOST_UNCHECKED_BYTES
                && leader.term().state().header().level() >= KeysRef.LEVEL_OF_SOURCES) {
            standIn = new KeysRef.Source(source, table.schema().keyColumns());
        } else {
            WholeObjects.flaw(node.store(), location, bytes.length).ifPresent(flaw -> {
                throw ErrorCode.UNAVAILABLE.error("The store acknowledged a commit's keys, and " + flaw);
            });
        }
        KeysRef stored = new KeysRef(new Slice(location, 0, bytes.length), keys.count(), false, standIn);
        leader.hashes().keep(stored, bytes);
        leader.hashes().coming().add(table.id(), new ComingPart(new Part(null, stored, Map.of()), location, bytes));
        return new StoredKeys(stored, bytes);
    }

    /** A file that is not in the table yet is the caller's input, not damage to the table. */
    private static TidemarkException invalid(DamagedObjectException unreadable) {
        return ErrorCode.INVALID.error(unreadable.getMessage(), unreadable);
    }
}
