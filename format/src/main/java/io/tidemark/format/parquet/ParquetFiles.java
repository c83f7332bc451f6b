package io.tidemark.format.parquet;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.identity.BlockSums;
import io.tidemark.format.parquet.identity.ContentDigest;
import io.tidemark.format.parquet.identity.RestoredFile;
import io.tidemark.format.parquet.identity.SummedFile;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.read.FileEnd;
import io.tidemark.format.parquet.read.OpenFile;
import io.tidemark.format.parquet.read.Projection;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Types;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Inspects and opens the Parquet files of a store. */
public final class ParquetFiles {
    /** Reading this much costs no more than the request for a footer does, and gives the file's digest. */
    private static final int WHOLE_FILE_BYTES = 256 << 10;

    private record FooterKey(ParquetSource origin) implements CacheKey {}

    private record SumsKey(ParquetSource origin) implements CacheKey {}

    private record Inspected(ParquetSource source, Footer footer, FileMetaData metadata, StoredFile stored) {}

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ReadCache cache;

    public ParquetFiles(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this.store = store;
        this.scheduler = scheduler;
        this.cache = cache;
    }

    /** Takes a file in place, by column name. Throws {@code invalid} if it does not fit. */
    public ParquetSource inspect(String location, Schema schema) {
        return inspect(location, schema, Binding.BY_NAME);
    }

    /** By field id, a field that matches no column is one that its table has dropped. By name it is an error. */
    public ParquetSource inspect(String location, Schema schema, Binding binding) {
        return inspect(location, schema, fields -> binding, ValueCheck.Rigor.FULL);
    }

    /**
     * Leaves it to reads to find text that is not UTF-8. This is for a file that is about to be read anyway. The binding
     * may depend on the file's fields.
     */
    public ParquetSource inspectTrustingText(String location, Schema schema, Function<List<FileField>, Binding> bind) {
        return inspect(location, schema, bind, ValueCheck.Rigor.TRUSTING_TEXT);
    }

    /** For a file of a table that others own and read. Its INT96 times are cut to microseconds, as they do. */
    public ParquetSource inspectFollowed(String location, Schema schema, Function<List<FileField>, Binding> bind) {
        return inspect(location, schema, bind, ValueCheck.Rigor.AS_ICEBERG_READS);
    }

    /** For a file that a table already has, whose dead rows may hold anything. Reading a row checks it. */
    public ParquetSource inspectUnchecked(String location, Function<List<FileField>, Binding> bind) {
        return inspectForeign(
                location,
                FooterTurns.DECODING,
                file -> file.source()
                        .withBinding(bind.apply(file.footer().schema().fields()).inspected(null, false)));
    }

    private ParquetSource inspect(
            String location, Schema schema, Function<List<FileField>, Binding> bind, ValueCheck.Rigor rigor) {
        return inspectForeign(location, FooterTurns.CHECKING, unbound -> {
            Binding binding = bind.apply(unbound.footer().schema().fields()).inspected(null, false);
            Inspected file = new Inspected(
                    unbound.source().withBinding(binding), unbound.footer(), unbound.metadata(), unbound.stored());
            Projection projection =
                    new Projection(location, file.footer(), file.source().binding(), schema.columns());
            ParquetSource source = checkValues(file, schema, projection, rigor);
            if (rigor != ValueCheck.Rigor.TRUSTING_TEXT) {
                source = withDigestIfUnguarded(source, file);
            }
            List<String> extra = projection.unusedFields();
            if (!extra.isEmpty() && !binding.byFieldId()) {
                throw new DamagedObjectException(
                        location,
                        "it has the unknown column '" + String.join("', '", extra) + "'. Expected "
                                + schema.columns().stream().map(Column::name).collect(Collectors.joining(", "))
                                + ". Write the file without it, or add a new column to the table first.");
            }
            return source;
        });
    }

    /** Describes a file that a {@link ParquetWriter} wrote. */
    public ParquetSource inspectOwn(String location, long size) {
        return inspect(
                new StoredFile(store, location, null),
                size,
                Binding.BY_FIELD_ID,
                FooterTurns.OF_OWN_FILES,
                Inspected::source);
    }

    /** Columns for a table that holds this file. All are optional, since the next file may have nulls. */
    public List<ColumnDefinition> columnsOf(String location) {
        return outlineOf(location).fieldsForNewTable(location).stream()
                .map(field -> new ColumnDefinition(field.name(), Types.name(field.type()), false))
                .toList();
    }

    public ParquetReader open(ParquetSource source) {
        return reader(source, footer(source), FileEnd.NONE, hasCheapSums(source));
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
        StoredFile file = stored(source);
        footer(source).groups().stream()
                .flatMap(group -> group.chunks().stream())
                .forEach(chunk -> PageStream.requireSound(file, chunk, scheduler::giveWay));
    }

    /** As {@link ParquetReader#fetch}. If the footer is not cached, its read brings the page indexes too. */
    public List<Object[]> fetch(ParquetSource source, List<Column> columns, int[] ascendingPositions) {
        return fetch(source, columns, ascendingPositions, ReadRoom.uncounted());
    }

    /** The rows stay charged to the room. */
    public List<Object[]> fetch(ParquetSource source, List<Column> columns, int[] ascendingPositions, ReadRoom room) {
        FileEnd[] end = {FileEnd.NONE};
        Footer footer = footer(source, start -> {
            end[0] = FileEnd.read(stored(source), source.size(), source.footerLength(), scheduler);
            return end[0].copyFrom(start);
        });
        return reader(source, footer, end[0], hasCheapSums(source)).fetch(columns, ascendingPositions, room);
    }

    /** By column id, the range of each column's values as encoded keys, where the footer gives one. */
    public Map<Integer, KeyRange> bounds(ParquetSource source, List<Column> columns) {
        return fromFooter(source, columns, (metadata, projection) -> FileBounds.of(metadata, projection, columns));
    }

    public boolean hasUuidBounds(ParquetSource source, List<Column> columns) {
        return fromFooter(source, columns, FileBounds::anyOfUuids);
    }

    /** The rows in which the column's statistics would not show a NaN. */
    public RoaringBitmap rowsThatWouldHideNaN(ParquetSource source, Column column) {
        return fromFooter(source, List.of(column), FileBounds::rowsBelowANumber);
    }

    boolean hasUnportableTypes(ParquetSource source) {
        return fromFooter(source, List.of(), (metadata, projection) -> UnportableTypes.areIn(metadata));
    }

    private <T> T fromFooter(ParquetSource source, List<Column> columns, BiFunction<FileMetaData, Projection, T> read) {
        Trailer trailer = committedTrailer(source, start -> stored(source).read(start, source.size()));
        return FooterTurns.DECODING.during(scheduler, source.footerLength(), () -> {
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
        return inspectForeign(
                location,
                FooterTurns.DECODING,
                file -> FileOutline.of(file.footer().schema().fields(), file.metadata()));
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

    private static StoredFile preloaded(StoredFile file, byte[] whole) {
        return new StoredFile(new PreloadedFile(file.store(), file.location(), whole), file.location(), file.etag());
    }

    /** Nothing else would notice a flipped bit in it. A large file gets its digest later. */
    private static ParquetSource withDigestIfUnguarded(ParquetSource source, Inspected file) {
        String etag = source.etag();
        if (source.digest() != null
                || source.size() > BlockSums.SMALL_FILE_BYTES
                || etag == null
                || PageStream.hasChecksums(file.stored(), file.footer())) {
            return source;
        }
        return source.withIdentity(
                etag, ContentDigest.of(file.stored().store(), source.location(), source.size(), etag, bytes -> {}));
    }

    private Footer footer(ParquetSource source) {
        return footer(source, start -> stored(source).read(start, source.size()));
    }

    private Footer footer(ParquetSource source, LongFunction<byte[]> bytesFrom) {
        return cache.get(new FooterKey(source), () -> readFooter(source, bytesFrom), Footer::sizeInBytes);
    }

    private Footer readFooter(ParquetSource source, LongFunction<byte[]> bytesFrom) {
        // Fetched before the turn, or one store that hangs would hold up the reads of every other.
        Trailer trailer = committedTrailer(source, bytesFrom);
        return FooterTurns.DECODING.during(
                scheduler, source.footerLength(), () -> Footer.of(trailer, trailer.decode()));
    }

    private static Trailer committedTrailer(ParquetSource source, LongFunction<byte[]> bytesFrom) {
        long start = source.size() - source.footerLength();
        Trailer trailer = new Trailer(source.location(), start, bytesFrom.apply(start));
        if (trailer.checksum() != source.footerChecksum()) {
            throw new DamagedObjectException(source.location(), "its footer is not the one that was committed");
        }
        return trailer;
    }

    private <T> T inspectForeign(String location, FooterTurns turns, Function<Inspected, T> use) {
        return asInput(location, () -> {
            if (location.endsWith("/")) {
                throw new DamagedObjectException(location, "it is a folder. Name the files in it.");
            }
            ObjectInfo info = store.stat(location).orElseThrow(() -> new MissingObjectException(location));
            return inspect(new StoredFile(store, location, info.etag()), info.size(), Binding.BY_NAME, turns, use);
        });
    }

    /** The result must not keep the decoded footer, which is counted only until then. */
    private <T> T inspect(StoredFile file, long size, Binding binding, FooterTurns turns, Function<Inspected, T> use) {
        byte[] whole = file.etag() != null && size <= WHOLE_FILE_BYTES ? file.read(0, size) : null;
        byte[] tail = whole == null ? Trailer.tailOf(file, size) : whole;
        int footerBytes = Trailer.lengthOf(file, size, tail);
        // Every chunk of a small file is checked, and a large footer means that there are hundreds.
        boolean fetchesPages = whole == null
                && turns == FooterTurns.CHECKING
                && FooterTurns.isLarge(footerBytes)
                && size - footerBytes <= BlockSums.SMALL_FILE_BYTES;
        return turns.during(scheduler, footerBytes, fetchesPages ? size : 0, () -> {
            StoredFile stored = fetchesPages ? preloaded(file, file.read(0, size)) : file;
            return use.apply(decode(stored, size, binding, Trailer.find(stored, size, tail), whole));
        });
    }

    private static Inspected decode(
            StoredFile file, long size, Binding binding, Trailer trailer, byte @Nullable [] whole) {
        FileMetaData metadata = trailer.decode();
        Footer footer = Footer.of(trailer, metadata);
        ParquetSource source = new ParquetSource(
                file.location(),
                size,
                file.etag(),
                trailer.bytes().length,
                trailer.checksum(),
                footer.rows(),
                binding,
                whole == null ? null : ContentDigest.of(whole));
        return new Inspected(source, footer, metadata, whole == null ? file : preloaded(file, whole));
    }

    private ParquetSource checkValues(Inspected file, Schema schema, Projection projection, ValueCheck.Rigor rigor) {
        ParquetSource source = file.source();
        Binding binding = source.binding();
        String ofValues =
                new ValueCheck(file.stored(), file.footer(), file.metadata(), scheduler, rigor).run(projection);
        List<FileField> fields = file.footer().schema().fields();
        return source.withBinding(binding.inspected(
                Quirks.find(fields, schema.columns(), binding.byFieldId()).orElse(ofValues),
                Quirks.displaced(fields, schema.columns())));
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
