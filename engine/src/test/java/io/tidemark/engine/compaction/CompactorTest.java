package io.tidemark.engine.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.partition.PartitionBy;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.DataFile;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactorTest {
    private static final Schema SCHEMA = new Schema(
            List.of(new Column(1, "id", Type.Primitive.LONG, true), new Column(2, "tag", Type.Primitive.STRING, false)),
            List.of());

    /** What the writer of 461ac376 made of the rows of both inputs. */
    private static final ParquetSource OF_AN_EARLIER_RELEASE =
            new ParquetSource("out.parquet", 829, null, 304, -710564891, 200, Binding.BY_FIELD_ID);

    private record Parts(Scheduler scheduler, ObjectStore store, ReadCache cache) implements Storage {}

    private final ObjectStore store = new MemoryStore();

    @Test
    void theOutputOfAnEarlierReleaseIsWrittenAgainFromItsOwnInputsOnly() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            Storage storage = new Parts(scheduler, store, new ReadCache(scheduler, 0));
            Compactor compactor = new Compactor(storage);
            List<DataFile> inputs = List.of(input(0), input(1));

            assertThat(compactor.rewriteAs(output(OF_AN_EARLIER_RELEASE, 0), 200, SCHEMA, inputs.reversed()))
                    .isFalse();
            assertThat(store.stat(OF_AN_EARLIER_RELEASE.location())).isEmpty();

            assertThat(compactor.rewriteAs(output(OF_AN_EARLIER_RELEASE, 0), 200, SCHEMA, inputs))
                    .isTrue();
            assertThat(storage.parquet().openForCopy(OF_AN_EARLIER_RELEASE).rowsSkipping(SCHEMA.columns(), _ -> false))
                    .toIterable()
                    .hasSize(200);
        }
    }

    @Test
    void oneOfSeveralOutputsIsWrittenAgainAlone() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            Compactor compactor = new Compactor(new Parts(scheduler, store, new ReadCache(scheduler, 0)));
            Schema byTag = PartitionBy.parse(SCHEMA, List.of("tag"));
            List<DataFile> inputs = List.of(input(0), input(1));
            List<Compactor.Share> shares = compactor.partition(byTag, inputs, scheduler::uniqueName);
            assertThat(shares).hasSize(7);
            ParquetSource lost = shares.get(3).file();
            byte[] bytes = store.get(lost.location());
            store.delete(List.of(lost.location()));

            assertThat(compactor.rewriteAs(output(lost, 3), 200, byTag, inputs)).isTrue();
            assertThat(store.get(lost.location())).isEqualTo(bytes);
        }
    }

    private static DataFile output(ParquetSource file, int part) {
        return new DataFile(9, file, 9, part, DataFile.NOT_REMOVED, 0, null);
    }

    private DataFile input(int file) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(SCHEMA.columns(), bytes);
        LongStream.range(100L * file, 100L * file + 100)
                .forEach(id -> writer.write(new Object[] {id, "tag " + id % 7}));
        ParquetSource source = writer.finish(file + ".parquet");
        store.put(source.location(), bytes.toByteArray());
        return new DataFile(file, source, 1, file, DataFile.NOT_REMOVED, 0, null);
    }
}
