package io.tidemark.timeline;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.Part;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Records whose objects exist only as names, which is all that the state machine sees. */
public final class Fixtures {
    public static final TableHeader HEADER = new TableHeader(
            "t1",
            "shipments",
            new Schema(
                    List.of(
                            new Column(1, "id", Type.Primitive.STRING, true),
                            new Column(2, "postcode", Type.Primitive.STRING, false)),
                    List.of(1)),
            Retention.DEFAULT,
            false);

    private Fixtures() {}

    public static ParquetSource file(String name) {
        return new ParquetSource(name, 100, null, 10, 0, 10, Binding.BY_FIELD_ID);
    }

    public static List<Shard> shards(String name) {
        Cut cut = new Cut(new byte[] {1}, 0);
        return List.of(new Shard(new Slice(name, 0, 10), 5, 0, 10, cut, cut, List.of(cut)));
    }

    public static Run run(long... fileIds) {
        int[] rows = new int[fileIds.length];
        Arrays.fill(rows, 10);
        return new Run(fileIds, rows, shards("run"));
    }

    public static Committed commit(String requestId) {
        return commit(new Ledger.Claim(requestId, List.of(), List.of()), Map.of());
    }

    public static Committed commit(Ledger.Claim claim, Map<Long, List<Shard>> entries) {
        Part part = new Part(file(claim.requestId()), new KeysRef(new Slice("keys", 0, 1), 10), entries);
        return new Committed(claim, List.of(part), false);
    }
}
