package io.tidemark.iceberg.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.TableHeader;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OwnCopiesTest {
    private static final String TABLE = "0".repeat(32);

    private final Map<String, Long> written = new ConcurrentHashMap<>();
    private byte[] footer = {};
    private boolean storeCopies;
    private long bytesRead;

    @Test
    void aCommitOfOverAGibibyteIsCopied() {
        long size = (1L << 30) + 1;
        String copy = committedFor("incoming/" + TABLE + "/data/a.parquet", size, Map.of());
        assertThat(written).isEqualTo(Map.of(copy, size));
    }

    @Test
    void aStoreThatCanCopyMovesNothingButTheFooterThroughTheServer() {
        storeCopies = true;
        long size = 40 << 20;
        String copy = committedFor("incoming/" + TABLE + "/data/a.parquet", size, Map.of());
        assertThat(written).isEqualTo(Map.of(copy, size));
        assertThat(bytesRead).isLessThan(1000);
    }

    @Test
    void ofFilesOutsideTheStoreThoseAreCopiedThatTheClientWrote() {
        Map<String, String> properties = Map.of("write.data.path", "s3a://lake/data/");
        assertThat(committedFor("s3://lake/data/a.parquet", 900, properties)).contains("/copies/");
        assertThat(committedFor("s3://lake/data2/a.parquet", 900, properties)).isEqualTo("s3://lake/data2/a.parquet");
    }

    private String committedFor(String location, long size, Map<String, String> properties) {
        Description columns = Description.of(new Schema(Types.NestedField.optional(1, "a", Types.LongType.get())));
        TableHeader table = TableHeaders.of(TABLE, "t", columns, 0, properties);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(table.schema().columns(), bytes);
        writer.write(new Object[] {1L});
        ParquetSource real = writer.finish(location);
        footer = Arrays.copyOfRange(bytes.toByteArray(), bytes.size() - real.footerLength(), bytes.size());
        try (SystemScheduler scheduler = new SystemScheduler()) {
            NodeContext context = new NodeContext(
                    scheduler,
                    new KeepingOnlySizes(),
                    new ReadCache(scheduler, 0),
                    (url, message, timeout) -> message,
                    new SimpleMeterRegistry(),
                    Settings.DEFAULT);
            return new OwnCopies(context, table, false)
                    .inPlaceOf(
                            List.of(new ParquetSource(
                                    location, size, "etag", footer.length, real.footerChecksum(), 1, Binding.BY_NAME)),
                            Map.of())
                    .getFirst()
                    .location();
        }
    }

    private final class KeepingOnlySizes extends ForwardingStore {
        KeepingOnlySizes() {
            super(new MemoryStore());
        }

        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            bytesRead += slice.length();
            if (slice.length() == footer.length) {
                System.arraycopy(footer, 0, target, targetOffset, footer.length);
            }
        }

        @Override
        public boolean copyWithin(ObjectInfo original, String location) {
            if (storeCopies) {
                written.put(location, original.size());
            }
            return storeCopies;
        }

        @Override
        public Upload upload(String location) {
            return new Upload() {
                @Override
                public void write(byte[] bytes, int offset, int length) {
                    written.merge(location, (long) length, Long::sum);
                }

                @Override
                public void finish() {}

                @Override
                public void close() {}
            };
        }

        @Override
        public Optional<ObjectInfo> stat(String location) {
            return Optional.ofNullable(written.get(location)).map(size -> new ObjectInfo(location, size, "etag"));
        }
    }
}
