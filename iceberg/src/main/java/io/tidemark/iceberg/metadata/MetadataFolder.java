package io.tidemark.iceberg.metadata;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.format.parquet.footer.Trailer;
import io.tidemark.format.parquet.write.StoredTypes;
import io.tidemark.format.schema.Column;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.OwnObject;
import io.tidemark.store.health.Standing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.types.Comparators;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Writes Iceberg's files into one folder. Each is named after what it holds, so it is written once, whichever server
 * or snapshot needs it first.
 */
public final class MetadataFolder {
    private static final long ODD_MIXER = 0x9E3779B97F4A7C15L;

    private static final String MANIFEST = "manifest-";
    private static final String DELETES = "deletes-";

    private record SizeOf(OwnObject origin) implements CacheKey {}

    private record DigestOf(OwnObject origin) implements CacheKey {}

    private record Checked(OwnObject origin, long round) implements CacheKey {}

    private final ObjectStore store;
    private final ReadCache cache;
    private final String folder;
    private final IcebergView view;
    private final boolean mending;
    private final @Nullable Long checkRound;

    public MetadataFolder(ObjectStore store, ReadCache cache, String folder, IcebergView view) {
        this(store, cache, folder, view, false, null);
    }

    private MetadataFolder(
            ObjectStore store,
            ReadCache cache,
            String folder,
            IcebergView view,
            boolean mending,
            @Nullable Long checkRound) {
        this.mending = mending;
        this.checkRound = checkRound;
        this.store = store;
        this.cache = cache;
        this.folder = folder;
        this.view = view;
    }

    /** The same folder, but it writes lists again, and the manifests and delete files that are damaged or missing. */
    public MetadataFolder mending() {
        return new MetadataFolder(store, cache, folder, view, true, null);
    }

    /** The same folder, but in each round it reads a delete file before it first hands that out, and mends it. */
    public MetadataFolder checkingDeletes(long round) {
        return new MetadataFolder(store, cache, folder, view, false, round);
    }

    public boolean isMending() {
        return mending;
    }

    /** The bytes of one of its manifests or lists, unless that is damaged or missing. */
    public Optional<byte[]> readIntact(String path) {
        try {
            return Optional.of(store.get(folder + nameOf(path))).filter(AvroSeal::isIntact);
        } catch (DamagedObjectException e) {
            return Optional.empty();
        }
    }

    /** A list also names manifests that are not meant to exist. */
    public static boolean isStoredManifest(String path) {
        return nameOf(path).startsWith(MANIFEST);
    }

    /** Its other Parquet files have no rows, and so name nothing. */
    static boolean isDeleteFile(String path) {
        return nameOf(path).contains(DELETES) && path.endsWith(".parquet");
    }

    static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Clients cache it by its path, and after a restore the same file id and count can stand for other rows. */
    public DeleteFile deletes(org.apache.iceberg.DataFile data, long fileId, RoaringBitmap dead) {
        long[] sum = {data.location().hashCode()};
        dead.forEach((int position) -> sum[0] = Long.rotateLeft(sum[0] ^ position, 29) * ODD_MIXER);
        String name = forThisAddress(DELETES + fileId + "-" + Long.toHexString(sum[0]) + ".parquet");
        long size = ensureDeletes(name, () -> PositionDeletes.encode(data.location(), dead));
        return view.deleteFile(data, path(name), size, dead.getCardinality());
    }

    /** One delete file for several data files of one partition. Only a plan can say which files those are. */
    public DeleteFile sharedDeletes(org.apache.iceberg.DataFile first, Map<String, RoaringBitmap> deadByPath) {
        SortedMap<String, RoaringBitmap> sorted = new TreeMap<>(Comparators.charSequences());
        sorted.putAll(deadByPath);
        StringBuilder content = new StringBuilder();
        // A path can pass to another file, whose dead rows are as many but in other places.
        sorted.forEach((path, dead) -> content.append(path).append(Arrays.toString(dead.toArray())));
        String name = inAStoreInUse(DELETES + digest(content.toString().getBytes(StandardCharsets.UTF_8)) + ".parquet");
        return FileMetadata.deleteFileBuilder(view.spec(first.specId()))
                .ofPositionDeletes()
                .withPath(path(name))
                .withFormat(FileFormat.PARQUET)
                .withPartition(first.partition())
                .withFileSizeInBytes(ensureDeletes(name, () -> PositionDeletes.encode(sorted)))
                .withRecordCount(sorted.values().stream()
                        .mapToLong(RoaringBitmap::getLongCardinality)
                        .sum())
                .build();
    }

    public Manifest.Stored manifest(Manifest manifest) {
        StringBuilder content =
                new StringBuilder().append(manifest.snapshotId()).append(manifest.added());
        manifest.entries()
                .forEach(entry -> content.append('\n')
                        .append(List.of(
                                entry.file().location(),
                                entry.sequenceNumber(),
                                entry.file().fileSizeInBytes(),
                                entry.file().recordCount())));
        String name = inAStoreInUse(MANIFEST + digest(content.toString().getBytes(StandardCharsets.UTF_8)) + ".avro");
        Supplier<byte[]> sealed = () -> AvroSeal.sealed(manifest.encode());
        return manifest.storedAt(path(name), mending ? mend(name, sealed) : ensure(name, sealed));
    }

    /** Returns the list's path. The manifests are asked for only if the list does not exist yet. */
    public String manifestList(String name, Supplier<List<Manifest.Stored>> manifests) {
        String stored = forThisAddress(name);
        Supplier<byte[]> sealed = () -> AvroSeal.sealed(Manifest.encodeList(manifests.get()));
        if (mending) {
            replace(stored, sealed.get());
        } else {
            ensure(stored, sealed);
        }
        return path(stored);
    }

    /** The entries of a stored list. */
    public List<Manifest.Stored> manifestsOf(String list) {
        return Manifest.rowsOfList(store.get(folder + nameOf(list)));
    }

    /** A Parquet file of no rows. The name must stand for these columns, or some of them. */
    public org.apache.iceberg.DataFile emptyFile(String name, List<Column> columns) {
        return emptyFileOf(name, StoredTypes.elements(columns));
    }

    /** The same for a schema in Parquet's own terms. */
    public org.apache.iceberg.DataFile emptyFileOf(String name, List<SchemaElement> schema) {
        String file = inAStoreInUse(name + ".parquet");
        long size = ensure(file, () -> {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            bytes.writeBytes(Trailer.magic());
            FileMetaData footer = new FileMetaData(1, schema, 0, List.of()).setCreated_by("tidemark version 1");
            try {
                bytes.writeBytes(
                        Trailer.encode(folder + file, bytes.size(), footer).bytes());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return bytes.toByteArray();
        });
        return view.dataFile(path(file), size, 0, Map.of());
    }

    /** For a name that stands for these columns. */
    public static String digestOf(List<Column> columns) {
        return digest(columns.toString().getBytes(StandardCharsets.UTF_8));
    }

    public boolean hasList(String name) {
        return store.stat(folder + forThisAddress(name)).isPresent();
    }

    /** Returns the document's path. */
    public String metadata(byte[] json) {
        String name = inAStoreInUse(metadataName(json));
        ensure(name, () -> json);
        return path(name);
    }

    public static String metadataName(byte[] json) {
        return digest(json) + ".metadata.json";
    }

    public String path(String name) {
        return IcebergPaths.of(store, folder + name);
    }

    /** Changes when the absolute paths that these files hold may be of no use: after a move, and while a store is away or retired. */
    public String placement() {
        List<Standing> stores = store.health().standings();
        return path("") + (stores.stream().allMatch(Standing.IN_USE::equals) ? "" : stores);
    }

    private String forThisAddress(String name) {
        return inAStoreInUse(
                digest(placement().getBytes(StandardCharsets.UTF_8)).substring(0, 8) + "-" + name);
    }

    /** A name decides its store. Its first word and its ending say what it is, so they stay. */
    private String inAStoreInUse(String name) {
        return store.health()
                .inAStoreInUse(folder + name, folder.length() + name.indexOf('-') + 1)
                .substring(folder.length());
    }

    private long ensure(String name, Supplier<byte[]> content) {
        String location = folder + name;
        return cache.<Long>get(
                new SizeOf(new OwnObject(location)),
                () -> store.stat(location).map(ObjectInfo::size).orElseGet(() -> write(location, content.get())),
                _ -> location.length());
    }

    private long ensureDeletes(String name, Supplier<byte[]> content) {
        if (mending) {
            return mendDeletes(name, content);
        }
        return checkRound instanceof Long round
                ? cache.<Long>get(
                        new Checked(new OwnObject(folder + name), round),
                        () -> mendDeletes(name, content),
                        _ -> name.length())
                : ensure(name, content);
    }

    /** The same positions always give the same bytes, so any others are damage. */
    private long mendDeletes(String name, Supplier<byte[]> content) {
        String location = folder + name;
        DigestOf key = new DigestOf(new OwnObject(location));
        byte[] stored;
        try {
            stored = store.get(location);
        } catch (MissingObjectException absent) {
            byte[] bytes = content.get();
            cache.put(key, digest(bytes), location.length());
            return write(location, bytes);
        } catch (DamagedObjectException unreadable) {
            return replace(name, content.get());
        }
        if (digest(stored).equals(cache.ifPresent(key))) {
            return stored.length;
        }
        byte[] bytes = content.get();
        cache.put(key, digest(bytes), location.length());
        return Arrays.equals(stored, bytes) ? noteSize(name, bytes) : replace(name, bytes);
    }

    private long mend(String name, Supplier<byte[]> content) {
        return readIntact(name).map(bytes -> noteSize(name, bytes)).orElseGet(() -> replace(name, content.get()));
    }

    /** Every write of a name has the same content, so one that lands late does no harm. */
    private long replace(String name, byte[] bytes) {
        store.put(folder + name, bytes);
        return noteSize(name, bytes);
    }

    private long noteSize(String name, byte[] bytes) {
        String location = folder + name;
        cache.put(new SizeOf(new OwnObject(location)), (long) bytes.length, location.length());
        return bytes.length;
    }

    private long write(String location, byte[] bytes) {
        // Another server's copy has the same content, but not always the same bytes.
        return store.putIfAbsent(location, bytes)
                ? bytes.length
                : store.stat(location)
                        .orElseThrow(() -> new MissingObjectException(location))
                        .size();
    }

    /** Equal only for the same positions in the same order of files. */
    public static String digest(List<RoaringBitmap> positions) {
        StringBuilder digests = new StringBuilder();
        for (RoaringBitmap ofFile : positions) {
            ByteBuffer bytes = ByteBuffer.allocate(ofFile.serializedSizeInBytes());
            ofFile.serialize(bytes);
            digests.append(digest(bytes.array()));
        }
        return digest(digests.toString().getBytes(StandardCharsets.UTF_8));
    }

    public static String digest(byte[] content) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content), 0, 16);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JVM has SHA-256", e);
        }
    }
}
