package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Iceberg readers open data files themselves and check nothing, so each file is checked before it is named to them. */
public record HandedFiles(Storage context) {
    /** The field of an export's metadata that holds, by path, the ETag under which each data file is sound. */
    public static final String ETAGS = "tidemark-etags";

    /** For a plan. */
    void requireUnchanged(List<DataFile> files) {
        identity().requireUnchanged(files.stream().map(DataFile::source).toList());
    }

    /**
     * For manifests, the imported files that are changed or missing. Writers load tables too, so this does not throw,
     * and costs nothing for the files that they wrote.
     */
    List<DataFile> unsoundAmong(Stream<DataFile> files) {
        List<DataFile> imported =
                files.filter(file -> file.source().outsideStore()).toList();
        List<FileIdentity.Status> found =
                identity().check(imported.stream().map(DataFile::source).toList());
        return IntStream.range(0, imported.size())
                .filter(i -> found.get(i).problem() != null)
                .mapToObj(imported::get)
                .toList();
    }

    /** For an export, which copies the files long after this check. */
    public ObjectNode etags(CatalogTable table) {
        ObjectNode etags = Json.object();
        List<ParquetSource> sources = table.current().stream()
                .flatMap(snapshot -> table.state().filesAt(snapshot.instant()))
                .map(DataFile::source)
                .toList();
        for (FileIdentity.Status file : identity().check(sources)) {
            etags.put(
                    IcebergPaths.of(context.store(), file.source().location()),
                    file.requireSound().etag());
        }
        return etags;
    }

    /** The name of a manifest that does not exist, so that a reader's error says what is wrong. */
    static String manifestNameFor(DataFile file) {
        String location = file.source().location();
        String name = location.substring(Math.max(location.lastIndexOf('/') + 1, location.length() - 100));
        return "changed-or-missing--" + name.replaceAll("[^\\w.-]", "_") + "--run-tidemark-repair.avro";
    }

    private FileIdentity identity() {
        return new FileIdentity(context.store(), context.scheduler(), context.cache());
    }
}
