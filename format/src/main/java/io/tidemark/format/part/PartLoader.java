package io.tidemark.format.part;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Shard;
import io.tidemark.format.run.ShardReader;
import io.tidemark.format.run.UnsortedShard;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.tail.ComingPart;
import io.tidemark.format.tail.Positions;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a token into a part, from stored bytes alone. */
public final class PartLoader {
    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ParquetFiles parquet;
    private final BiConsumer<KeysRef, byte[]> keySets;
    private final BiConsumer<Slice, byte[]> unsortedShards;
    private Consumer<ComingPart> loaded = part -> {};

    public PartLoader(ObjectStore store, Scheduler scheduler, ParquetFiles parquet) {
        this(store, scheduler, parquet, (keys, bytes) -> {}, (slice, bytes) -> {});
    }

    /**
     * @param keySets is shown the bytes of each part's key set
     * @param unsortedShards is shown bytes that begin with those of each unsorted shard
     */
    public PartLoader(
            ObjectStore store,
            Scheduler scheduler,
            ParquetFiles parquet,
            BiConsumer<KeysRef, byte[]> keySets,
            BiConsumer<Slice, byte[]> unsortedShards) {
        this.keySets = keySets;
        this.unsortedShards = unsortedShards;
        this.store = store;
        this.scheduler = scheduler;
        this.parquet = parquet;
    }

    public PartLoader showingPartsTo(Consumer<ComingPart> audience) {
        loaded = audience;
        return this;
    }

    /** Throws {@code invalid} for a token that no writer of this table made, and {@code refused} if the upload is gone. */
    public Part load(TableSpec table, PartToken token) {
        return loadOffer(table, token).part();
    }

    public OfferedPart loadOffer(TableSpec table, PartToken token) {
        if (!token.tableId().equals(table.id())) {
            throw ErrorCode.INVALID.error("Invalid part '" + token + "': it was uploaded to another table");
        }
        // A sidecar is read whole, and its sections are copied.
        return HeapGate.during(
                scheduler, 2 * token.sidecarSize(), "the keys and entries of a part", () -> read(table, token));
    }

    private OfferedPart read(TableSpec table, PartToken token) {
        try {
            CompletableFuture<ParquetSource> footer = token.dataSize() == 0
                    ? null
                    : scheduler.fork(() -> parquet.inspectOwn(token.dataLocation(), token.dataSize()));
            byte[] bytes = store.get(token.sidecarLocation());
            Sidecar sidecar = Sidecar.decode(bytes, token.sidecarLocation());
            if (sidecar.dataSize() != token.dataSize()) {
                throw ErrorCode.INVALID.error("Invalid part '" + token + "': it does not match the stored upload");
            }
            ParquetSource data = footer == null ? null : confirmed(scheduler.await(footer), sidecar);
            Part part = describe(table, indexesAsMeant(table, token, sidecar), token.sidecarLocation(), sidecar, data);
            if (part.keys() != null) {
                keySets.accept(
                        part.keys(), Objects.requireNonNull(sidecar.sections().get(sidecar.keysId())));
            }
            table.indexes().forEach(index -> {
                List<Shard> shards = part.entries().get(index.id());
                if (shards != null && sidecar.unsorted().contains(Sidecar.sectionOf(index))) {
                    byte[] section = sidecar.sections()
                            .getOrDefault(
                                    Sidecar.sectionOf(index), sidecar.sections().get(Sidecar.KEYS));
                    unsortedShards.accept(shards.get(0).slice(), Objects.requireNonNull(section));
                }
            });
            loaded.accept(new ComingPart(part, token.sidecarLocation(), bytes));
            Omissions omissions = Omissions.in(sidecar, token.sidecarLocation());
            if (data != null && table.schema().keyed()) {
                omissions.addToAllRows(unknownToWriter(table.schema().columns(), sidecar, data));
            }
            return new OfferedPart(
                    part,
                    omissions,
                    sidecar.keysId() == Sidecar.KEYS_OF_UPDATES,
                    ranked(table.schema(), token, sidecar, part),
                    Positions.NONE,
                    CoarseNumbers.in(sidecar));
        } catch (MissingObjectException e) {
            throw ErrorCode.REFUSED.error(
                    "Cannot commit part '" + token + "': its upload is not in the store. Upload it again.", e);
        }
    }

    /** A writer of 0.5.0 notes no ranks, so its file must be read. */
    private @Nullable RankedKeys ranked(Schema schema, PartToken token, Sidecar sidecar, Part part) {
        KeysRef keys = part.keys();
        ParquetSource file = part.data();
        if (!schema.ranked() || keys == null) {
            return null;
        }
        return RankedKeys.of(
                keys,
                Objects.requireNonNull(sidecar.sections().get(sidecar.keysId())),
                () -> Ranks.in(sidecar, token.sidecarLocation())
                        .orElseGet(() -> file != null
                                ? Ranks.readFrom(parquet.open(file), schema.rankColumn())
                                : Ranks.ofPlainDeletes(keys.count())));
    }

    /** A writer of 0.4.0 notes no meanings, so only its file shows its columns. */
    private List<Column> unknownToWriter(List<Column> columns, Sidecar sidecar, ParquetSource data) {
        Meanings then = Meanings.in(sidecar);
        return then.byId().isEmpty()
                ? parquet.open(data).lacking(columns)
                : columns.stream().filter(column -> !then.knows(column)).toList();
    }

    /** To any other index the part is debt. */
    private static List<IndexSpec> indexesAsMeant(TableSpec table, PartToken token, Sidecar sidecar) {
        Meanings then = Meanings.in(sidecar);
        Meanings now = Meanings.of(table.schema().columns(), table.indexes());
        if (!then.columnsAreAsIn(now)) {
            throw ErrorCode.REFUSED.error("Cannot commit part '" + token
                    + "': it has a column that the table lost when it went back to an earlier state. Upload it again.");
        }
        return table.indexes().stream()
                .filter(index -> then.agrees(index.id(), now))
                .toList();
    }

    private static ParquetSource confirmed(ParquetSource data, Sidecar sidecar) {
        if (data.rows() != sidecar.rows() || data.footerChecksum() != sidecar.footerChecksum()) {
            throw new DamagedObjectException(data.location(), "it is not the file that was uploaded");
        }
        return data;
    }

    private static Part describe(
            TableSpec table, List<IndexSpec> indexes, String location, Sidecar sidecar, @Nullable ParquetSource data) {
        Map<Long, Slice> slices = sidecar.slices(location);
        Slice keys = slices.get(sidecar.keysId());
        if ((keys != null) != (table.schema().keyed() && sidecar.rows() > 0)) {
            throw new DamagedObjectException(location, "its record keys do not fit the table");
        }
        Map<Long, List<Shard>> entries = new TreeMap<>();
        for (IndexSpec index : indexes) {
            long section = Sidecar.sectionOf(index);
            byte[] bytes = sidecar.sections().get(section);
            boolean unsorted = sidecar.unsorted().contains(section);
            if (data != null && bytes != null) {
                Slice slice = Objects.requireNonNull(slices.get(section));
                entries.put(
                        index.id(),
                        List.of(
                                unsorted
                                        ? UnsortedShard.ofKeys(bytes, slice, index.layout(), data.rows())
                                        : ShardReader.describe(bytes, slice, index, data.rows())));
            } else if (data != null && unsorted) {
                if (keys == null || !table.hashesRecordKey(index)) {
                    throw new DamagedObjectException(
                            location, "its record keys are not the entries of index " + index.id());
                }
                byte[] keySet = Objects.requireNonNull(sidecar.sections().get(Sidecar.KEYS));
                entries.put(index.id(), List.of(UnsortedShard.ofKeySet(keySet, keys, data.rows())));
            }
        }
        return new Part(
                data,
                keys == null ? null : new KeysRef(keys, sidecar.rows(), sidecar.keysId() == Sidecar.DIGESTED_KEYS),
                entries);
    }
}
