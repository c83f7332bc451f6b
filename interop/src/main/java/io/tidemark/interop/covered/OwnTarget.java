package io.tidemark.interop.covered;

import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.store.ObjectStore;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/** A keyed table of our own, which has imported the files. */
final class OwnTarget implements Target {
    private final Table table;
    private final TableWriter writer;
    private final Path incoming;
    private final long imported;

    OwnTarget(TidemarkClient client, SourceData data, ObjectStore store, Path incoming) {
        this.table = client.createTable("own", data.columns(), List.of("shipment_id"), RETENTION);
        this.imported = table.importFiles(
                        "import", data.files().stream().map(data::uriOf).toList())
                .instantOrThrow();
        this.writer = table.writer(store);
        this.incoming = incoming;
    }

    @Override
    public Table table() {
        return table;
    }

    @Override
    public long commit(Batch batch) {
        String request = "batch-" + batch.number();
        return (Batch.unaware(batch.number())
                        ? table.register(request, List.of(plainFile(request, batch)))
                        : table.commit(
                                request,
                                List.of(writer.prepare(batch.rows()), writer.prepareDeletes(batch.deletedKeys()))))
                .instantOrThrow();
    }

    @Override
    public long firstVersion() {
        return imported;
    }

    @Override
    public long versionOf(Rows answer) {
        return answer.instant();
    }

    @Override
    public Read at(long version) {
        return Read.latest().at(version);
    }

    @Override
    public int batchOf(long version, List<Long> committed) {
        int found = Collections.binarySearch(committed, version);
        return found >= 0 ? found : -found - 2;
    }

    private String plainFile(String name, Batch batch) {
        Path file = incoming.resolve(name + ".parquet");
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            ParquetWriter parquet = new ParquetWriter(writer.columns(), out);
            batch.rows().forEach(parquet::write);
            parquet.finish(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return file.toUri().toString();
    }
}
