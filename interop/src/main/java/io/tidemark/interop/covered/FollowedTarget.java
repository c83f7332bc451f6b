package io.tidemark.interop.covered;

import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.interop.source.SourceFiles;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;

/** The follower of an Iceberg table of the files. Its writer updates and deletes by position, as Spark's MERGE does. */
final class FollowedTarget implements Target {
    private static final String SOURCE = "db.events";
    private static final int SNAPSHOTS_KEPT = 100;

    private final org.apache.iceberg.Table source;
    private final List<DataFile> files = new ArrayList<>();
    private final Table table;
    private final long firstSnapshot;

    FollowedTarget(TidemarkClient client, SourceData data, Catalog catalog) {
        Schema schema = IcebergSchemas.toIceberg(data.schema(), Map.of());
        this.source = catalog.createTable(
                TableIdentifier.parse(SOURCE),
                schema,
                PartitionSpec.unpartitioned(),
                Map.of(TableProperties.DEFAULT_NAME_MAPPING, NameMappingParser.toJson(MappingUtil.create(schema))));
        AppendFiles append = source.newAppend();
        for (ParquetSource file : data.files()) {
            files.add(DataFiles.builder(source.spec())
                    .withPath(data.uriOf(file))
                    .withFileSizeInBytes(file.size())
                    .withRecordCount(file.rows())
                    .build());
            append.appendFile(files.getLast());
        }
        append.commit();
        this.firstSnapshot = source.currentSnapshot().snapshotId();
        this.table = client.follow("followed", "lake", SOURCE, RETENTION);
    }

    @Override
    public Table table() {
        return table;
    }

    @Override
    public long commit(Batch batch) {
        SourceFiles writer = new SourceFiles(source);
        files.add(writer.data(batch.rows()));
        Map<DataFile, List<Integer>> ended = new LinkedHashMap<>();
        batch.ended().forEach((file, positions) -> ended.put(files.get(file), positions));
        source.newRowDelta()
                .addRows(files.getLast())
                .addDeletes(writer.positionDeletes(ended))
                .commit();
        if (batch.number() % SNAPSHOTS_KEPT == 0) {
            source.expireSnapshots()
                    .expireOlderThan(Long.MAX_VALUE)
                    .retainLast(SNAPSHOTS_KEPT)
                    .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
                    .commit();
        }
        return source.currentSnapshot().snapshotId();
    }

    @Override
    public long firstVersion() {
        return firstSnapshot;
    }

    @Override
    public long versionOf(Rows answer) {
        return answer.snapshotId().orElseThrow();
    }

    @Override
    public Read at(long version) {
        return Read.latest().atSnapshot(version);
    }

    @Override
    public int batchOf(long version, List<Long> committed) {
        return committed.indexOf(version);
    }
}
