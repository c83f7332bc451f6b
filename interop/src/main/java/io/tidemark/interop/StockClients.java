package io.tidemark.interop;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.rest.RESTCatalog;

/** Iceberg's Java client, as an ingest job would use it. */
public final class StockClients {
    private StockClients() {}

    public static RESTCatalog connect(String serverUrl, Map<String, String> options) {
        return connect("tidemark", serverUrl + "/iceberg", options);
    }

    public static RESTCatalog connect(String name, String uri, Map<String, String> options) {
        Map<String, String> all = new HashMap<>(options);
        all.put(CatalogProperties.URI, uri);
        all.put(CatalogProperties.FILE_IO_IMPL, LocalFileIO.class.getName());
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize(name, all);
        return catalog;
    }

    /** The location of metadata that an import accepts. The caller must keep the table's maintenance from running. */
    public static String importable(Table table) {
        table.updateProperties().set(TableProperties.GC_ENABLED, "false").commit();
        String metadata = ((HasTableOperations) table).operations().current().metadataFileLocation();
        table.updateProperties().remove(TableProperties.GC_ENABLED).commit();
        return metadata;
    }

    /** Writes a data file where the table wants it. It is not committed. */
    public static org.apache.iceberg.DataFile writeFile(Table table, Iterable<Object[]> rows) {
        return writeFile(table, IcebergSchemas.columnsOf(table.schema()), rows);
    }

    public static org.apache.iceberg.DataFile writeFile(Table table, List<Column> columns, Iterable<Object[]> rows) {
        ParquetSource written = write(table, columns, rows);
        return DataFiles.builder(table.spec())
                .withPath(written.location())
                .withFileSizeInBytes(written.size())
                .withRecordCount(written.rows())
                .build();
    }

    /** A Parquet file with these columns, beside the table's data. */
    public static ParquetSource write(Table table, List<Column> columns, Iterable<Object[]> rows) {
        String path = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        try (OutputStream out =
                new BufferedOutputStream(table.io().newOutputFile(path).create())) {
            ParquetWriter writer = new ParquetWriter(columns, out);
            rows.forEach(writer::write);
            return writer.finish(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
