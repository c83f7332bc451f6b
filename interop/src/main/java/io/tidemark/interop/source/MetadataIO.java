package io.tidemark.interop.source;

import io.tidemark.interop.LocalFileIO;
import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Lets {@link RestCatalogServer} do without S3: the metadata files of a table on S3, which only it reads, stay in its folder. */
public final class MetadataIO implements FileIO {
    static final String FOLDER = "metadata-folder";

    private final LocalFileIO local = new LocalFileIO();
    private String folder = "";

    @Override
    public void initialize(Map<String, String> properties) {
        folder = properties.getOrDefault(FOLDER, "");
    }

    @Override
    public InputFile newInputFile(String path) {
        return local.newInputFile(place(path));
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return local.newOutputFile(place(path));
    }

    @Override
    public void deleteFile(String path) {
        local.deleteFile(place(path));
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    private String place(String path) {
        return path.startsWith("s3://") ? folder + path.substring("s3:/".length()) : path;
    }
}
