package io.tidemark.iceberg.metadata;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.Locations;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Lets iceberg-core read metadata through a store. Every path passes a guard, because metadata can name anything. */
public final class StoreFileIO implements FileIO {
    private static final Pattern NUMBERED = Pattern.compile("/metadata/v([0-9]{1,9})(\\.gz)?\\.metadata\\.json$");

    private static final Pattern OF_A_CATALOG = Pattern.compile("/metadata/[0-9]+-[^/]*\\.metadata\\.json(\\.gz)?$");

    /** A file that is there. */
    public record Found(String path, ObjectInfo info) {}

    private final transient ObjectStore store;
    private final transient UnaryOperator<String> guard;
    private final transient BiConsumer<String, byte[]> watcher;

    /** The guard takes an Iceberg path, and returns its location in the store or throws. */
    public StoreFileIO(ObjectStore store, UnaryOperator<String> guard) {
        this(store, guard, (_, _) -> {});
    }

    private StoreFileIO(ObjectStore store, UnaryOperator<String> guard, BiConsumer<String, byte[]> watcher) {
        this.store = store;
        this.guard = guard;
        this.watcher = watcher;
    }

    /** The watcher gets the path and the bytes of each file that Iceberg opens. */
    public StoreFileIO watchedBy(BiConsumer<String, byte[]> other) {
        return new StoreFileIO(store, guard, other);
    }

    public String locate(String path) {
        return guard.apply(path);
    }

    public Optional<ObjectInfo> stat(String path) {
        return store.stat(locate(path));
    }

    public byte[] read(String path, long offset, long length) {
        return store.read(new Slice(locate(path), offset, length));
    }

    /**
     * Takes a metadata file, or the folder of a table in a Hadoop catalog. In other catalogs' folders the highest-numbered
     * file may be of a commit that failed, so only they can tell.
     */
    public TableMetadata currentMetadata(String path) {
        if (path.contains(".metadata.json")) {
            return TableMetadataParser.read(this, path);
        }
        String folder = metadataFolder(path);
        Found newest = newest(
                folder,
                hinted(folder)
                        .orElseThrow(
                                () -> ErrorCode.INVALID.error(
                                        "Cannot tell the current snapshot of " + path
                                                + ": it has no metadata/version-hint.text. Give the .metadata.json file that its catalog names.")));
        TableMetadata hinted = TableMetadataParser.read(this, newest.path);
        requireNoLaterCatalog(path, hinted);
        return hinted;
    }

    /** A catalog in which the table was registered leaves the hint as it was. */
    private void requireNoLaterCatalog(String path, TableMetadata hinted) {
        Set<String> earlier = hinted.previousFiles().stream()
                .map(entry -> nameOf(entry.file()))
                .collect(Collectors.toSet());
        for (ObjectInfo object : store.list(Locations.asFolder(locate(metadataFolder(path))), Integer.MAX_VALUE)) {
            String name = nameOf(object.location());
            if (OF_A_CATALOG.matcher(object.location()).find() && !earlier.contains(name)) {
                throw ErrorCode.INVALID.error(
                        "Cannot tell the current snapshot of " + path + ": a catalog has written " + name
                                + " there, and does not keep version-hint.text up to date. Give the .metadata.json file that its catalog names.");
            }
        }
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** Each commit to such a table takes the hint away for a moment, and its writer may die then. */
    public Found currentOfHadoopTable(String path) {
        String folder = metadataFolder(path);
        return newest(
                folder,
                hinted(folder)
                        .or(() -> highestListed(folder))
                        .orElseThrow(() -> ErrorCode.NOT_FOUND.error("Cannot find a table at " + path
                                + ": it has no metadata/version-hint.text, and no numbered metadata file")));
    }

    private static String metadataFolder(String path) {
        return path.replaceFirst("/?$", "/metadata/");
    }

    private Optional<Integer> hinted(String folder) {
        String hint = locate(folder + "version-hint.text");
        try {
            return store.stat(hint)
                    .map(_ -> new String(store.get(hint), StandardCharsets.UTF_8).strip())
                    // A power cut can leave it empty.
                    .filter(text -> text.matches("[0-9]{1,9}"))
                    .map(Integer::valueOf);
        } catch (MissingObjectException justTaken) {
            return Optional.empty();
        }
    }

    private Optional<Integer> highestListed(String folder) {
        return store.list(Locations.asFolder(locate(folder)), Integer.MAX_VALUE).stream()
                .map(object -> NUMBERED.matcher(object.location()))
                .filter(Matcher::find)
                .map(name -> Integer.valueOf(name.group(1)))
                .max(Integer::compare);
    }

    /** The hint is written after the commit, and may lag. */
    private Found newest(String folder, int atLeast) {
        int version = atLeast;
        while (numbered(folder, version + 1).isPresent()) {
            version++;
        }
        return numbered(folder, version)
                .orElseThrow(() -> ErrorCode.INVALID.error(
                        "Cannot find the metadata file that " + folder + "version-hint.text names"));
    }

    private Optional<Found> numbered(String folder, int version) {
        return Stream.of(".metadata.json", ".gz.metadata.json")
                .map(ending -> folder + "v" + version + ending)
                .map(path -> stat(path).map(info -> new Found(path, info)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    @Override
    public InputFile newInputFile(String path) {
        String location = locate(path);
        byte[] bytes = store.get(location);
        AvroBlocks.requireWhole(location, bytes);
        watcher.accept(path, bytes);
        return new InMemoryInputFile(path, bytes);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        throw new UnsupportedOperationException("Cannot write " + path + ": this FileIO only reads");
    }

    @Override
    public void deleteFile(String path) {
        throw new UnsupportedOperationException("Cannot delete " + path + ": this FileIO only reads");
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
