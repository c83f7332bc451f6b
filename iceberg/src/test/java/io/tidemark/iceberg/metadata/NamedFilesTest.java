package io.tidemark.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Cleanup deletes what is found here, while servers go on naming what they once wrote. */
class NamedFilesTest {
    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of());
    private static final String HELD = "/p=a b/rows.parquet";

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ReadCache cache = new ReadCache(scheduler, 1 << 20);
    private final MemoryStore store = new MemoryStore();
    private final IcebergView view = new IcebergView(SCHEMA, Map.of());
    private final MetadataFolder folder = new MetadataFolder(store, cache, "iceberg/", view);

    @Test
    void filesThatNameNoPathStay(@TempDir Path lake) throws IOException {
        folder.emptyFile("refresh-this-one", SCHEMA.columns());
        folder.emptyFile("no-rows-1", SCHEMA.columns());
        folder.manifestList("list.avro", List::of);
        folder.metadata(new byte[1]);
        assertThat(stale(lake)).isEmpty();
    }

    @Test
    void guardsStayHoweverTheSourceSpellsTheirFile(@TempDir Path lake) throws IOException {
        Path link = Files.createSymbolicLink(lake.resolve("link"), lake);
        for (String start : List.of("file://" + lake, "file:" + lake, lake.toString(), link.toString())) {
            guard(start + HELD);
        }
        assertThat(stale(lake)).isEmpty();
    }

    @Test
    void deleteFilesGoIfTheyNameAnotherFileOrCannotBeRead(@TempDir Path lake) throws IOException {
        guard(lake + "/p=erased/rows.parquet");
        guard("/not-allowed" + HELD);
        store.put("iceberg/deletes-rotten.parquet", new byte[20]);
        assertThat(stale(lake)).hasSize(5);
    }

    private void guard(String path) {
        var file = view.dataFile(path, 9, 1, Map.of());
        folder.deletes(file, 1, RoaringBitmap.bitmapOf(1));
        folder.sharedDeletes(file, Map.of(path, RoaringBitmap.bitmapOf(1)));
    }

    private List<String> stale(Path lake) throws IOException {
        String location = Path.of(lake.toRealPath() + HELD).toUri().toString();
        Part part = new Part(new ParquetSource(location, 9, "etag", 1, 0, 1, Binding.BY_NAME), null, Map.of());
        TableState empty = StateMachine.apply(
                TableState.UNBORN, new TableCreated(new TableHeader("id", "t", SCHEMA, Retention.DEFAULT, false)), 0);
        TableState state = StateMachine.apply(
                empty, new Committed(new Ledger.Claim("r", List.of(), List.of(location)), List.of(part), false), 0);
        return new NamedFiles(store, new ParquetFiles(store, scheduler, cache), scheduler)
                .namingOthers(
                        store.list("iceberg/", 99),
                        state,
                        path -> new ImportPolicy(List.of(lake.toUri()), List.of()).check(IcebergPaths.toUri(path)));
    }
}
