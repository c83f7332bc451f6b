package io.tidemark.iceberg.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.MetadataJson;
import io.tidemark.iceberg.metadata.MetadataJson.Listed;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;

/** A source in one of our own catalogs has barriers among its snapshots, which hold no commit and cannot be read. */
class BarrierSourceTest {
    private static final Map<String, String> COMMIT = Map.of("operation", "append");
    private static final Map<String, String> BARRIER = Map.of("operation", "append", "tidemark.barrier", "true");

    @Test
    void aCommitsParentIsTheCommitBeforeIt() {
        IcebergView view =
                new IcebergView(Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of()), Map.of());
        List<Listed> snapshots = List.of(
                new Listed(10, null, 1, 100, COMMIT, "/a.avro"),
                new Listed(98, 10L, 1, 100, BARRIER, "/missing.avro", null),
                new Listed(99, 98L, 1, 100, BARRIER, "/missing.avro", null),
                new Listed(20, 99L, 2, 200, COMMIT, "/b.avro"));
        IcebergHead head = new IcebergHead(
                "lake",
                TableMetadataParser.fromJson(
                        MetadataJson.of(new UUID(1, 1).toString(), "/t", view, Map.of(), 200, snapshots)),
                "/t");
        assertThat(head.current().parentId()).isEqualTo(10);
    }
}
