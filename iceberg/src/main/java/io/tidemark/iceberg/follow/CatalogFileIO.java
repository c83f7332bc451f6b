package io.tidemark.iceberg.follow;

import io.tidemark.core.TidemarkException;
import io.tidemark.iceberg.metadata.StoreFileIO;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * The file access that a catalog client gets: it only reads, and only in the allowed places. Clients make it by its class
 * name, so it finds its node's store through a property.
 */
public final class CatalogFileIO implements FileIO {
    private static final String PROPERTY = "tidemark.file-io";
    private static final Map<String, StoreFileIO> REGISTERED = new ConcurrentHashMap<>();

    private String registration = "";

    /** Returns the catalog properties that choose this file access. */
    static Map<String, String> register(String name, StoreFileIO io) {
        REGISTERED.put(name, io);
        return Map.of(CatalogProperties.FILE_IO_IMPL, CatalogFileIO.class.getName(), PROPERTY, name);
    }

    static void unregister(String name) {
        REGISTERED.remove(name);
    }

    @Override
    public void initialize(Map<String, String> properties) {
        registration = properties.getOrDefault(PROPERTY, "");
    }

    @Override
    public InputFile newInputFile(String path) {
        try {
            return MetadataLoad.current()
                    .filter(_ -> path.contains(".metadata.json"))
                    .map(load -> load.open(io(), path))
                    .orElseGet(() -> io().newInputFile(path));
        } catch (TidemarkException e) {
            // After any other exception, clients try again for a minute and a half.
            throw new NotFoundException(e, "%s", e.getMessage());
        }
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io().newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io().deleteFile(path);
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    private StoreFileIO io() {
        return Objects.requireNonNull(REGISTERED.get(registration), "The node has stopped");
    }
}
