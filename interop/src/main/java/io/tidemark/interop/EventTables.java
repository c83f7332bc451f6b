package io.tidemark.interop;

import io.tidemark.client.TableWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.interop.source.SourceFiles;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types.NestedField;

/** The files that {@code spark/events.sql} wrote, as three tables: a plain Iceberg table, its follower, and an import. */
public final class EventTables {
    static final String PLAIN = "db.events";
    static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
    static final int DAYS = 32;

    private static final int ROWS_PER_COMMIT = 9_000;
    private static final double SHARE_OF_UPDATES = 0.3;

    private final Table plain;
    private final TableWriter own;
    private final OldRows oldRows;
    private final SplittableRandom random = new SplittableRandom(1);
    private long commits;
    private long keys;

    /** The plain table is made afresh in the catalog, so a run leaves the generated one as it was. */
    EventTables(Path generated, Catalog catalog, TidemarkClient client, Scheduler scheduler) throws IOException {
        String version = Files.readString(generated.resolve("metadata/version-hint.text"))
                .strip();
        String metadata =
                generated.resolve("metadata/v" + version + ".metadata.json").toString();
        Table original = new BaseTable(new StaticTableOperations(metadata, new LocalFileIO()), "generated");
        plain = catalog.createTable(TableIdentifier.parse(PLAIN), original.schema(), original.spec());
        List<DataFile> files = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks =
                original.newScan().includeColumnStats().planFiles()) {
            tasks.forEach(task -> files.add(task.file()));
        }
        files.sort(Comparator.comparing(DataFile::location));
        AppendFiles append = plain.newAppend();
        files.forEach(append::appendFile);
        append.commit();
        oldRows = new OldRows(
                plain,
                files,
                new ParquetFiles(Stores.openPlain(generated.toUri()), scheduler, new ReadCache(scheduler, 0)));
        client.follow("followed", "lake", PLAIN, null);
        client.post(
                "/iceberg/imports",
                Map.of(
                        "table",
                        "own",
                        "source",
                        IcebergPaths.toUri(StockClients.importable(plain)),
                        "format",
                        "iceberg",
                        "properties",
                        Map.of("tidemark.key", "shipment_id")));
        own = client.table("own").writer();
    }

    /** The postcode of a rank, where 0 is the commonest. */
    public static String postcode(long rank) {
        long code = rank * 2654435761L % 452406240;
        return "%c%c%d %d%c%c"
                .formatted(
                        letter(code),
                        letter(code / 26),
                        1 + code / 676 % 99,
                        code / 66924 % 10,
                        letter(code / 669240),
                        letter(code / 17400240));
    }

    /**
     * One commit of the same rows to the plain table and to ours, where some are updates of earlier ones. They lie after the
     * last day and have postcodes of their own, so every table must give the same answers throughout.
     */
    synchronized void ingest() {
        List<Object[]> rows = write(Stream.generate(this::nextKey).limit(ROWS_PER_COMMIT));
        plain.newAppend().appendFile(plainFile(rows)).commit();
    }

    /** Moves rows of the generated files to after the last day, which changes the answers of all tables alike. */
    synchronized void updateOldRows(int count) {
        RowDelta commit = plain.newRowDelta();
        commit.addRows(plainFile(write(oldRows.delete(count, commit).stream()))).commit();
    }

    private List<Object[]> write(Stream<?> shipments) {
        Instant time = START.plus(Duration.ofDays(DAYS)).plusSeconds(commits);
        List<Object[]> rows = shipments
                .map(key -> new Object[] {
                    key, 0, "0" + postcode(random.nextInt(1_800_000)), "created", time, random.nextInt(401), 500, null
                })
                .toList();
        own.write("ingest-" + commits++, rows).instantOrThrow();
        return rows;
    }

    /** With bounds of the postcode, by which the plain table's plans leave it out. */
    private DataFile plainFile(List<Object[]> rows) {
        NestedField postcode = plain.schema().findField("postcode");
        Function<String, Map<Integer, ByteBuffer>> bound =
                text -> Map.of(postcode.fieldId(), Conversions.toByteBuffer(postcode.type(), text));
        return DataFiles.builder(plain.spec())
                .copy(new SourceFiles(plain).data(rows))
                .withMetrics(
                        new Metrics((long) rows.size(), null, null, null, null, bound.apply("0"), bound.apply("1")))
                .build();
    }

    private String nextKey() {
        long serial = keys > 0 && random.nextDouble() < SHARE_OF_UPDATES ? random.nextLong(keys) : keys++;
        return new UUID(serial * 0x9E3779B97F4A7C15L, serial).toString();
    }

    private static char letter(long number) {
        return (char) ('A' + number % 26);
    }
}
