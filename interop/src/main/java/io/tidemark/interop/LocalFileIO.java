package io.tidemark.interop;

import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.store.Locations;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Files on the local disk for Iceberg's Java client, whose default, Hadoop's, does not run on JDK 25. */
public final class LocalFileIO implements FileIO {
    @Override
    public InputFile newInputFile(String path) {
        return org.apache.iceberg.Files.localInput(fileOf(path));
    }

    @Override
    public OutputFile newOutputFile(String path) {
        File file = fileOf(path);
        // Iceberg's own attempt fails if another writer makes the folder at the same moment.
        file.getParentFile().mkdirs();
        return org.apache.iceberg.Files.localOutput(file);
    }

    @Override
    public void deleteFile(String path) {
        try {
            Files.deleteIfExists(fileOf(path).toPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    private static File fileOf(String path) {
        return Locations.pathOf(IcebergPaths.toUri(path)).toFile();
    }
}
