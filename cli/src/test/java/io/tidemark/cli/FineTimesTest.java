package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Types;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nanoseconds of imported INT96 times outlive every rewrite, though no read shows them. */
class FineTimesTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final Instant FAR = Instant.parse("9999-12-31T23:59:59.999999999Z");
    private static final Schema SCHEMA = Schemas.create(
            List.of(
                    new ColumnDefinition("id", "long", false),
                    new ColumnDefinition("at", "timestamptz", false),
                    new ColumnDefinition("stops", "list<timestamptz>", false)),
            List.of());
    private static final int ROWS = 40;

    @TempDir
    Path folder;

    @Test
    void compactionsAndErasuresKeepThemAndAPurgeThenRests() throws IOException {
        try (Site site = Site.idle(folder)) {
            Shell shell = site.shell;
            save(site.lake.resolve("a.parquet"), 0);
            save(site.lake.resolve("b.parquet"), ROWS);
            shell.ok("import t lake --index at");
            shell.ok("write t - --format csv", "id,at,stops\n-1," + NOON + ",\n");
            List<String> shown = shell.rows("scan t");

            shell.ok("compact t");
            assertThat(shell.rows("scan t")).isEqualTo(shown);
            shell.ok("delete t --column id 0");
            shell.ok("compact t --purge");
            shell.ok("clean t --retain 0s");
            List<Path> files = Site.objects(folder.resolve("store"), ".parquet");

            assertThat(files).hasSize(1);
            assertThat(rowsIn(files.getFirst()))
                    .containsAll(LongStream.range(1, 2 * ROWS)
                            .mapToObj(id -> List.of(row(id)))
                            .toList())
                    .hasSize(2 * ROWS);
            assertThat(shell.rows("lookup t at " + NOON)).hasSize(2 * ROWS);
            shell.ok("index verify t at");
            shell.ok("compact t --purge");
            assertThat(Site.objects(folder.resolve("store"), ".parquet")).isEqualTo(files);
        }
    }

    private static Object[] row(long id) {
        return new Object[] {id, NOON.plusNanos(id % 2 * 900), List.of(Instant.EPOCH.minusNanos(id), FAR)};
    }

    private static void save(Path file, long firstId) throws IOException {
        Column stop = Types.children(SCHEMA.column("stops").type()).getFirst();
        try (OutputStream out = Files.newOutputStream(file)) {
            ParquetWriter writer = new ParquetWriter(
                    SCHEMA.columns(), out, Set.of(SCHEMA.column("at").id(), stop.id()));
            LongStream.range(firstId, firstId + ROWS).forEach(id -> writer.write(row(id)));
            writer.finish(file.toString());
        }
    }

    private static List<List<Object>> rowsIn(Path file) {
        try (SystemScheduler scheduler = new SystemScheduler();
                FolderStore store = new FolderStore(file.getParent())) {
            ParquetFiles parquet = new ParquetFiles(store, scheduler, new ReadCache(scheduler, 0));
            ParquetSource source = parquet.inspect(file.getFileName().toString(), SCHEMA);
            List<List<Object>> rows = new ArrayList<>();
            parquet.open(source.withBinding(source.binding().keepingTimes()))
                    .rows(SCHEMA.columns())
                    .forEachRemaining(row -> rows.add(Arrays.asList(row)));
            return rows;
        }
    }
}
