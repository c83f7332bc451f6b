package io.tidemark.format.parquet;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.HeapGate;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.LegacyCalendar;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.format.parquet.identity.RestoredFile;
import io.tidemark.format.parquet.identity.SummedFile;
import io.tidemark.format.parquet.page.IntactFile;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.read.FileEnd;
import io.tidemark.format.parquet.read.FileMap;
import io.tidemark.format.parquet.read.OpenFile;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.parquet.read.RowFetch;
import io.tidemark.format.parquet.write.FileWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectEnd;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Inspects and opens the Parquet files of a store. */
public final class ParquetFiles {
    /** The bytes, Thrift's objects and the footer that is made of them. */
    private static final long HEAP_PER_FOOTER_BYTE = 16;

    /** Hundreds of these fit at once, so they never wait. */
    private static final int SMALL_FOOTER_BYTES = 16 << 10;

    /** Reading this much costs no more than the request for a footer does. */
    public static final int WHOLE_FILE_BYTES = 256 << 10;

    private static final int MOST_BYTES_PREPARED = 1 << 20;

    private record FooterKey(ParquetSource origin) implements CacheKey {}

    private record SumsKey(ParquetSource origin) implements CacheKey {}

    private record FilledKey(ParquetSource origin) implements CacheKey {}

    private record WholeKey(ParquetSource origin) implements CacheKey {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ReadCache cache;

    /** @param store a {@link TakeIn}, if these are the files of one import or commit */
    public ParquetFiles(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
    }

    /** The same files, read through a wrapper of the store. */
    public ParquetFiles through(ObjectStore wrapper) {
        return new ParquetFiles(wrapper, scheduler, cache);
    }

    /** Inspects the files that a table begins with, or imports. It leaves {@link FooterPacks} if this is a take-in and the table is named. */
    public <F, R> List<R> inspectForBuilds(
            @Nullable String tableId,
            List<F> files,
            Function<F, String> locationOf,
            int parallelism,
            Function<F, R> inspect) {
        return tableId != null && store instanceof TakeIn takeIn
                ? takeIn.packing(tableId, files, locationOf, scheduler, parallelism, inspect)
                : scheduler.map(files, parallelism, inspect);
    }

    /** Takes a file in place, by column name. Throws {@code invalid} if it does not fit. */
    public ParquetSource inspect(String location, Schema schema) {
        return inspect(location, schema, Binding.BY_NAME);
    }

    /** By field id, a field that matches no column is one that its table has dropped. By name it is an error. */
    public ParquetSource inspect(String location, Schema schema, Binding binding) {
        TakeIn takeIn = store instanceof TakeIn shared ? shared : TakeIn.ofOneFile(store);
        return asInput(location, () -> {
            ParquetSource file = takeIn.surveyOf(location)
                    .flatMap(survey -> takeIn.bind(survey, schema, binding))
                    .orElseGet(() -> inTakeIn(takeIn, location, found -> found.bindChecked(schema, binding, takeIn)));
            return binding.matchesByName() ? through(takeIn).checkMaps(file, schema, takeIn) : file;
        });
    }

    /** Only its rows show whether a map repeats a key. Those of a large file are left to whoever reads them. */
    private ParquetSource checkMaps(ParquetSource file, Schema schema, TakeIn takeIn) {
        List<Column> maps =
                schema.columns().stream().filter(ParquetFiles::hasMap).toList();
        if (maps.isEmpty()) {
            return file;
        }
        ParquetSource checking = file.withBinding(file.binding().withUnchecked(true));
        if (!takeIn.holds(stored(file))) {
            return takeIn.defersChecks() ? checking : file;
        }
        open(checking).rows(maps).forEachRemaining(row -> {});
        return file;
    }

    private static boolean hasMap(Column column) {
        return column.type() instanceof Type.MapOf
                || Types.children(column.type()).stream().anyMatch(ParquetFiles::hasMap);
    }

    /**
     * Checks the values that the statistics leave in doubt, for a file that is about to be read anyway. The binding may
     * depend on the file's fields.
     */
    public ParquetSource inspectValues(String location, Schema schema, Function<List<FileField>, Binding> bind) {
        return inspectForeign(
                location,
                WHOLE_FILE_BYTES,
                HeapAccount.CHECKED_FOOTERS,
                file -> file.bind(schema, bind.apply(file.fields()), ValueCheck.Reach.DOUBTFUL));
    }

    /** The same for a file that others will read by themselves. */
    public ParquetSource inspectForOthers(String location, Schema schema, Function<List<FileField>, Binding> bind) {
        return inspectForeign(
                location,
                BlockSums.SMALL_FILE_BYTES,
                HeapAccount.CHECKED_FOOTERS,
                file -> file.bind(schema, bind.apply(file.fields()), ValueCheck.Reach.DOUBTFUL_TO_OTHERS));
    }

    /** For a file of a table that others own, which has no commit to refuse. An odd value fails only its own reads. */
    public ParquetSource inspectFooter(String location, Schema schema, Function<List<FileField>, Binding> bind) {
        return inspectFooter(location, file -> {
            ParquetSource source = file.bindUnseen(schema, bind.apply(file.fields()));
            return ValueCheck.isByFastparquet(file.metadata())
                    ? source
                    : source.withBinding(TrueBounds.marked(source.binding()));
        });
    }

    /** The same where Spark reads the file itself. It shifts its own legacy days back, and so do reads by this binding. */
    public ParquetSource inspectFooterForSpark(
            String location, Schema schema, Function<List<FileField>, Binding> bind) {
        return inspectFooter(location, file -> {
            ParquetSource source = file.bindUnseen(schema, bind.apply(file.fields()));
            boolean shifted = !file.footer().safeFrom().isEmpty() && LegacyCalendar.isBySpark(file.metadata());
            return source.withBinding(source.binding().withUnchecked(shifted));
        });
    }

    private ParquetSource inspectFooter(String location, Function<Inspection, ParquetSource> bound) {
        return store instanceof TakeIn takeIn
                ? asInput(location, () -> inTakeIn(takeIn, location, bound))
                : inspectForeign(location, 0, HeapAccount.DECODED_FOOTERS, bound);
    }

    /** For a file that a table already has, whose dead rows may hold anything. Reading a row checks it. */
    public ParquetSource inspectUnchecked(String location, Function<List<FileField>, Binding> bind) {
        return inspectForeign(
                location,
                WHOLE_FILE_BYTES,
                HeapAccount.DECODED_FOOTERS,
                file -> file.source().withBinding(bind.apply(file.fields()).inspected(null, false, false)));
    }

    /** A committed file's binding with all its quirks, for which its doubtful pages are read. A flaw counts as one. */
    Binding bindingForOthers(ParquetSource source, Schema schema) {
        StoredFile stored = stored(source);
        StoredFile file = source.size() <= WHOLE_FILE_BYTES ? preloaded(stored, stored.read(0, source.size())) : stored;
        Trailer trailer = committedTrailer(source, start -> file.read(start, source.size()));
        return inTurn(HeapAccount.CHECKED_FOOTERS, source.footerLength(), () -> {
            try {
                return Inspection.of(file, source.size(), trailer, null, scheduler)
                        .bind(schema, source.binding(), ValueCheck.Reach.DOUBTFUL_TO_OTHERS)
                        .binding();
            } catch (DamagedObjectException flaw) {
                return source.binding().inspected(flaw.problem(), false, false);
            }
        });
    }

    /** Describes a file that a {@link ParquetWriter} wrote. */
    public ParquetSource inspectOwn(String location, long size) {
        return inspect(new StoredFile(store, location, null), size, null, HeapAccount.OWN_FOOTERS, Inspection::source)
                .withBinding(Binding.BY_FIELD_ID);
    }

    /** Columns for a table that holds this file. All are optional, since the next file may have nulls. */
    public List<ColumnDefinition> columnsOf(String location) {
        return outlineOf(location).fieldsForNewTable(location).stream()
                .map(field -> new ColumnDefinition(field.name(), Types.name(field.type()), false))
                .toList();
    }

    public ParquetReader open(ParquetSource source) {
        if (store instanceof TakeIn takeIn && hasCheapSums(source)) {
            // Its footer, its sums and its columns then take one request together.
            takeIn.wholeIfAllowed(stored(source), source.size());
        }
        return reader(source, footer(source), FileEnd.NONE, hasCheapSums(source));
    }

    /** For reading keys. A footer that is in one of the packs is not read. */
    public ParquetReader open(ParquetSource source, FooterPacks packs) {
        return packs.find(source, store, cache)
                .map(footer -> reader(source, footer, FileEnd.NONE, hasCheapSums(source)))
                .orElseGet(() -> open(source));
    }

    /** For a reader whose rows get checksums of their own. It may first read the file whole, to hold it to its digest. */
    public ParquetReader openForCopy(ParquetSource source) {
        return reader(source, footer(source), FileEnd.NONE, source.digest() != null);
    }

    public boolean hasPageChecksums(ParquetSource source) {
        return PageStream.hasChecksums(stored(source), footer(source));
    }

    /** Decodes every page, and throws at one that fails its checksum or cannot be decoded. */
    public void requireSoundPages(ParquetSource source) {
        requireSoundPages(stored(source), footer(source));
    }

    /** Reads all of a file, and throws unless it matches its digest, or else its checksums. */
    public void requireIntact(ParquetSource source) {
        Footer footer = footer(source);
        if (source.digest() == null) {
            IntactFile.require(stored(source), footer, scheduler);
        } else if (BlockSums.take(stored(source).store(), source).isEmpty()) {
            throw new DamagedObjectException(source.location(), "its bytes are not those that were committed");
        }
    }

    /** The first digest and sums of a file. The same pass decodes its pages, as a digest of rot would refuse the sound file. */
    public BlockSums firstSums(ParquetSource source) {
        Footer footer = footer(source);
        return BlockSums.take(stored(source).store(), source, file -> requireSoundPages(file, footer));
    }

    private void requireSoundPages(StoredFile file, Footer footer) {
        footer.groups().stream()
                .flatMap(group -> group.chunks().stream())
                .forEach(chunk -> PageStream.requireSound(file, chunk, scheduler));
    }

    /** As {@link ParquetReader#fetch}. If the footer is not cached, its read brings the page indexes too. */
    public List<Object[]> fetch(ParquetSource source, List<Column> columns, int[] ascendingPositions) {
        try (ReadRoom room = ReadRoom.ofReader(scheduler)) {
            return fetch(source, columns, ascendingPositions, room);
        }
    }

    /** The rows stay charged to the room. */
    public List<Object[]> fetch(ParquetSource source, List<Column> columns, int[] ascendingPositions, ReadRoom room) {
        return fetch(source, null, columns, ascendingPositions, room);
    }

    /** @param mapLocation where the file's map is, if it has one. It is read beside the footer. */
    public List<Object[]> fetch(
            ParquetSource source,
            @Nullable String mapLocation,
            List<Column> columns,
            int[] ascendingPositions,
            ReadRoom room) {
        Footer known = cache.ifPresent(footerKey(source));
        FileEnd whole =
                known == null || source.size() > MOST_BYTES_PREPARED ? null : cache.ifPresent(new WholeKey(source));
        if (known != null && whole != null) {
            try {
                return reader(source, known, whole, hasCheapSums(source)).fetch(columns, ascendingPositions, room);
            } catch (DamagedObjectException damage) {
                // The store's copy may have been mended since.
            }
        }
        if (mapLocation == null || (known != null && isOurs(known))) {
            return fetch(source, columns, ascendingPositions, room, Optional::empty);
        }
        try (ReadRoom loading = room.part()) {
            return fetch(source, columns, ascendingPositions, room, maps().begin(source, mapLocation, loading));
        }
    }

    /** Caches what fetches will need first: the footer, and all of a small file. */
    public void prepareForFetches(ParquetSource source) {
        if (source.size() > MOST_BYTES_PREPARED) {
            footer(source);
            return;
        }
        FileEnd whole = cache.get(
                new WholeKey(source),
                () -> new FileEnd(0, stored(source).read(0, source.size())),
                all -> source.size());
        footer(source, whole::copyFrom);
    }

    public StoredMaps maps() {
        return new StoredMaps(store, scheduler, cache);
    }

    /** Reads the whole file, unless it has a sound map or needs none. */
    public void storeMap(ParquetSource source, String location) {
        if (!maps().reload(source, location) && !isOurs(footer(source))) {
            store.put(location, openForCopy(source).map().encode(StoredMaps.identityOf(source)));
            maps().reload(source, location);
        }
    }

    /** Our own writer's pages are small, and have an index. */
    private static boolean isOurs(Footer footer) {
        return footer.groups().stream()
                .flatMap(group -> group.chunks().stream())
                .limit(1)
                .allMatch(chunk -> chunk.seal() != null);
    }

    private List<Object[]> fetch(
            ParquetSource source,
            List<Column> columns,
            int[] ascendingPositions,
            ReadRoom room,
            Supplier<Optional<FileMap>> sought) {
        FileEnd[] end = {FileEnd.NONE};
        Footer footer = footer(source, start -> {
            end[0] = FileEnd.read(stored(source), source.size(), source.footerLength(), scheduler);
            return end[0].copyFrom(start);
        });
        FileMap map = sought.get().orElse(null);
        if (map != null) {
            Projection projection = new Projection(source.location(), footer, source.binding(), columns);
            if (map.serves(projection, footer)) {
                // The map's checksums stand in for the sums of blocks.
                OpenFile file =
                        new OpenFile(stored(source), source.size(), source, footer, FileEnd.NONE, scheduler, cache);
                try {
                    return new RowFetch(file, projection, map, room).fetch(ascendingPositions);
                } catch (DamagedObjectException damage) {
                    // A map may be older than the digest, so the digest has the last word.
                    if (!hasCheapSums(source)) {
                        throw damage;
                    }
                }
            }
        }
        return reader(source, footer, end[0], hasCheapSums(source)).fetch(columns, ascendingPositions, room);
    }

    /** By column id, the range of each column's values as encoded keys, where the footer gives one. It may not {@linkplain #boundsHold hold}. */
    public Map<Integer, KeyRange> bounds(ParquetSource source, List<Column> columns) {
        return fromFooter(source, columns, (metadata, projection) -> FileBounds.of(metadata, projection, columns));
    }

    /** Whether each row group's bounds of a field outside lists are true. It reads the field, if it has any. */
    public boolean boundsHold(ParquetSource source, Column field) {
        var groups = fromFooter(
                source,
                List.of(FieldPaths.asRead(field)),
                (metadata, projection) -> FileBounds.ofGroups(metadata, projection, field));
        return groups.values().stream().allMatch(Objects::isNull)
                || FileBounds.enclose(groups, field, open(source).keys(List.of(field)), scheduler::betweenSteps);
    }

    /** As {@link #bounds}, but empty unless Tidemark wrote the file. */
    public Map<Integer, KeyRange> boundsByOwnWriter(ParquetSource source, List<Column> columns) {
        return fromFooter(
                source,
                columns,
                (metadata, projection) ->
                        FileWriter.wrote(metadata) ? FileBounds.of(metadata, projection, columns) : Map.of());
    }

    /**
     * By id, the greatest value of each of those fields of the columns that the file stores as plain integers.
     *
     * @param enough the search of a field may end at a value that is this large
     */
    public Map<Integer, Long> greatestIntegers(
            ParquetSource source, List<Column> columns, Set<Integer> fields, long enough) {
        StoredFile file = stored(source);
        Trailer trailer = committedTrailer(source, start -> file.read(start, source.size()));
        return inTurn(HeapAccount.CHECKED_FOOTERS, source.footerLength(), () -> {
            FileMetaData metadata = trailer.decode();
            Footer footer = Footer.of(trailer, metadata);
            return new GreatestIntegers(file, footer, metadata, scheduler)
                    .of(new Projection(source.location(), footer, source.binding(), columns), fields, enough);
        });
    }

    /** False unless the footer says so. */
    public boolean hasNoNulls(ParquetSource source, Column column) {
        return fromFooter(source, List.of(column), FileBounds::countNoNulls);
    }

    /** The ids of the flat fields in these columns of which the file may hold a value, as far as its footer tells. */
    public Set<Integer> filledFields(ParquetSource source, List<Column> columns) {
        BitSet leaves = cache.get(
                new FilledKey(source),
                () -> fromFooter(source, List.of(), (metadata, projection) -> FileOutline.filledLeaves(metadata)),
                filled -> filled.size() / Byte.SIZE);
        Set<Integer> ids = new HashSet<>(source.binding().constants().keySet());
        for (Projection.Source stored :
                new Projection(source.location(), footer(source), source.binding(), columns).sources()) {
            if (stored.column() != null && leaves.get(stored.leaf().index())) {
                ids.add(stored.column().id());
            }
        }
        return ids;
    }

    public boolean hasUuidBounds(ParquetSource source, List<Column> columns) {
        return fromFooter(source, columns, FileBounds::anyOfUuids);
    }

    /** The rows in which the column's statistics would not show a NaN. */
    public RoaringBitmap rowsThatWouldHideNaN(ParquetSource source, Column column) {
        return fromFooter(source, List.of(column), FileBounds::rowsBelowANumber);
    }

    /** The rows that Arrow may skip by a bound of the column, even if they hold NaN. */
    public RoaringBitmap rowsBoundedByANumber(ParquetSource source, Column column) {
        return fromFooter(source, List.of(column), FileBounds::rowsBoundedByANumber);
    }

    /** The rows for which Arrow takes the column's floating-point value from the statistics. */
    public RoaringBitmap rowsWithEqualBounds(ParquetSource source, Column column) {
        return fromFooter(source, List.of(column), FileBounds::rowsWithEqualBounds);
    }

    /** By its writer. */
    public boolean mayHaveFalseBounds(ParquetSource source) {
        return fromFooter(source, List.of(), (metadata, projection) -> ValueCheck.isByFastparquet(metadata));
    }

    /** It reads the column, if its footer leaves that open. */
    public boolean hasFalseBounds(ParquetSource source, Column column) {
        StoredFile file = stored(source);
        Trailer trailer = committedTrailer(source, start -> file.read(start, source.size()));
        return inTurn(HeapAccount.CHECKED_FOOTERS, source.footerLength(), () -> {
            FileMetaData metadata = trailer.decode();
            Footer footer = Footer.of(trailer, metadata);
            ValueCheck check = new ValueCheck(file, footer, metadata, scheduler, ValueCheck.Reach.DOUBTFUL_TO_OTHERS);
            check.run(
                    new Projection(source.location(), footer, source.binding(), List.of(column)).sources(), List.of());
            return check.foundFalseBounds();
        });
    }

    /** Spares a read of the footer of a file that has the same bytes as an inspected one. */
    public void noteCopy(ParquetSource original, ParquetSource copy) {
        Footer footer = footer(original);
        cache.put(footerKey(copy), footer, footer.sizeInBytes());
    }

    /** Whether some Iceberg reader would misread an inspected file, and would not in a copy by our writer. */
    public boolean misleadsOthers(ParquetSource source) {
        if (source.binding().quirk() != null || source.binding().displaced()) {
            return true;
        }
        if (!MisleadingValues.canBeIn(footer(source))) {
            return false;
        }
        StoredFile file = stored(source);
        Trailer trailer = committedTrailer(source, start -> file.read(start, source.size()));
        return inTurn(HeapAccount.CHECKED_FOOTERS, source.footerLength(), () -> {
            FileMetaData metadata = trailer.decode();
            return MisleadingValues.areIn(file, Footer.of(trailer, metadata), metadata, scheduler);
        });
    }

    boolean hasUnportableTypes(ParquetSource source) {
        return fromFooter(source, List.of(), (metadata, projection) -> UnportableTypes.areIn(metadata));
    }

    private <T> T fromFooter(ParquetSource source, List<Column> columns, BiFunction<FileMetaData, Projection, T> read) {
        Trailer trailer = committedTrailer(source, start -> stored(source).read(start, source.size()));
        return inTurn(HeapAccount.DECODED_FOOTERS, source.footerLength(), () -> {
            FileMetaData metadata = trailer.decode();
            Projection projection =
                    new Projection(source.location(), Footer.of(trailer, metadata), source.binding(), columns);
            return read.apply(metadata, projection);
        });
    }

    public List<FileField> fieldsOf(String location) {
        return outlineOf(location).fields();
    }

    public FileOutline outlineOf(String location) {
        if (!(store instanceof TakeIn takeIn)) {
            return inspectForeign(location, 0, HeapAccount.DECODED_FOOTERS, Inspection::outline);
        }
        return takeIn.surveyOf(location)
                .orElseGet(() -> asInput(location, () -> inTakeIn(takeIn, location, file -> file.survey(takeIn))))
                .outline();
    }

    /** The same for an upload. If its footer has a note of that name, {@code noted} gets it. */
    public FileOutline outlineOf(String location, String note, Consumer<String> noted) {
        return inspectForeign(location, 0, HeapAccount.DECODED_FOOTERS, file -> {
            Footer.noteOf(file.metadata(), note).ifPresent(noted);
            return file.outline();
        });
    }

    /** Whether a field that {@linkplain FileOutline#filled may hold a value} does. It reads the footer again, and perhaps pages. */
    public boolean hasValueIn(String location, String field) {
        return inspectForeign(location, 0, HeapAccount.CHECKED_FOOTERS, file -> file.hasValueIn(field));
    }

    private StoredFile stored(ParquetSource source) {
        return new StoredFile(RestoredFile.storeFor(store, cache, source), source.location(), source.etag());
    }

    private static boolean hasCheapSums(ParquetSource source) {
        return source.digest() != null && (source.size() <= BlockSums.SMALL_FILE_BYTES || source.storedSums() != null);
    }

    private ParquetReader reader(ParquetSource source, Footer footer, FileEnd end, boolean checked) {
        StoredFile file = stored(source);
        if (checked) {
            if (end.start() == 0) {
                file = preloaded(file, end.bytes());
            }
            Optional<BlockSums> sums = sums(source, footer, file);
            if (sums.isPresent()) {
                file = SummedFile.of(file, sums.get());
                end = FileEnd.NONE;
            }
        }
        return new ParquetReader(
                new OpenFile(file, source.size(), source, footer, end, scheduler, cache), source.binding());
    }

    private Optional<BlockSums> sums(ParquetSource source, Footer footer, StoredFile file) {
        return cache.get(
                new SumsKey(source),
                () -> SummedFile.sumsOf(
                        source.size() <= WHOLE_FILE_BYTES ? preloaded(file, file.read(0, source.size())) : file,
                        source,
                        footer),
                sums -> sums.map(BlockSums::sizeInBytes).orElse(0));
    }

    static StoredFile preloaded(StoredFile file, byte[] whole) {
        return new StoredFile(new PreloadedFile(file.store(), file.location(), whole), file.location(), file.etag());
    }

    private <T> T inTurn(HeapAccount account, int footerBytes, Supplier<T> work) {
        long estimate = Math.max(
                Math.min(HEAP_PER_FOOTER_BYTE * footerBytes, scheduler.heap().sizeOf(account)),
                Math.min((long) Trailer.DECODED_BYTES_PER_BYTE * footerBytes, HeapLimit.MOST_BYTES));
        return footerBytes > SMALL_FOOTER_BYTES
                ? HeapGate.during(scheduler, scheduler.heap().claim(account), estimate, work)
                : work.get();
    }

    private Footer footer(ParquetSource source) {
        return footer(source, start -> stored(source).read(start, source.size()));
    }

    private Footer footer(ParquetSource source, LongFunction<byte[]> bytesFrom) {
        return cache.get(footerKey(source), () -> readFooter(source, bytesFrom), Footer::sizeInBytes);
    }

    /** The same before and after the file is bound, so a commit reads its keys with the footer that it inspected. */
    private static FooterKey footerKey(ParquetSource file) {
        return new FooterKey(new ParquetSource(
                file.location(),
                file.size(),
                file.etag(),
                file.footerLength(),
                file.footerChecksum(),
                file.rows(),
                Binding.BY_NAME));
    }

    private Footer readFooter(ParquetSource source, LongFunction<byte[]> bytesFrom) {
        // Fetched before the turn, or one store that hangs would hold up the reads of every other.
        Trailer trailer = committedTrailer(source, bytesFrom);
        return inTurn(HeapAccount.DECODED_FOOTERS, source.footerLength(), () -> Footer.of(trailer, trailer.decode()));
    }

    private static Trailer committedTrailer(ParquetSource source, LongFunction<byte[]> bytesFrom) {
        if (source.footerLength() < 0 || source.footerLength() > source.size()) {
            throw new DamagedObjectException(
                    source.location(), "the table's record of its footer does not fit its size");
        }
        long start = source.size() - source.footerLength();
        Trailer trailer = new Trailer(source.location(), start, bytesFrom.apply(start));
        if (trailer.checksum() != source.footerChecksum()) {
            throw new DamagedObjectException(source.location(), "its footer is not the one that was committed");
        }
        return trailer;
    }

    private <T> T inTakeIn(TakeIn takeIn, String location, Function<Inspection, T> use) {
        Optional<ParquetSource> known = takeIn.surveyOf(location).map(Survey::source);
        if (known.isPresent()) {
            return inTakeIn(
                    takeIn,
                    new StoredFile(takeIn, location, known.get().etag()),
                    known.get().size(),
                    null,
                    use);
        }
        Optional<ObjectEnd> end = Locations.isS3Uri(takeIn.uriOf(location))
                ? takeIn.readEnd(location, takeIn.likelyFooterBytes())
                : Optional.empty();
        ObjectInfo info = end.map(ObjectEnd::info).orElseGet(() -> stat(location));
        return inTakeIn(
                takeIn,
                new StoredFile(takeIn, location, info.etag()),
                info.size(),
                end.map(ObjectEnd::bytes).orElse(null),
                use);
    }

    private <T> T inTakeIn(
            TakeIn takeIn, StoredFile file, long size, byte @Nullable [] end, Function<Inspection, T> use) {
        byte[] whole = takeIn.wholeIfAllowed(file, size, end == null ? new byte[0] : end);
        return inspect(file, size, whole == null ? end : whole, HeapAccount.CHECKED_FOOTERS, found -> {
            takeIn.noteFooter(found);
            Footer footer = found.footer();
            if (store instanceof TakeIn && takeIn.mayCacheFooter(footer.sizeInBytes())) {
                cache.put(footerKey(found.source()), footer, footer.sizeInBytes());
            }
            return use.apply(found);
        });
    }

    /** @param wholeBytes a file of up to this size is read whole */
    private <T> T inspectForeign(String location, long wholeBytes, HeapAccount turns, Function<Inspection, T> use) {
        return asInput(location, () -> {
            ObjectInfo info = stat(location);
            StoredFile file = new StoredFile(store, location, info.etag());
            return inspect(file, info.size(), info.size() <= wholeBytes ? file.read(0, info.size()) : null, turns, use);
        });
    }

    private ObjectInfo stat(String location) {
        if (location.endsWith("/")) {
            throw new DamagedObjectException(location, "it is a folder. Name the files in it.");
        }
        return store.stat(location).orElseThrow(() -> new MissingObjectException(location));
    }

    /** The result must not keep the decoded footer, which is counted only until then. */
    private <T> T inspect(
            StoredFile file, long size, byte @Nullable [] end, HeapAccount turns, Function<Inspection, T> use) {
        byte[] tail = end == null ? Trailer.tailOf(file, size) : end;
        byte[] all = file.etag() != null && tail.length == size ? tail : null;
        return inTurn(
                turns,
                Trailer.lengthOf(file, size, tail),
                () -> use.apply(Inspection.of(file, size, Trailer.find(file, size, tail), all, scheduler)));
    }

    /** A flaw in a file that is only being offered is the caller's mistake, not damage to a table. */
    private static <T> T asInput(String location, Supplier<T> inspection) {
        try {
            return inspection.get();
        } catch (DamagedObjectException e) {
            throw ErrorCode.INVALID.error("Cannot use " + location + ": " + e.problem(), e);
        }
    }
}
