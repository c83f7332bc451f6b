package io.tidemark.iceberg.read;

import io.tidemark.engine.Storage;
import io.tidemark.engine.plan.RowFiles;
import io.tidemark.format.schema.Schema;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How to plan for one client.
 *
 * @param rowFiles null if it must be given the table's own files
 * @param memory claims that many bytes of the heap until the reply has been sent
 */
public record Planning(
        Storage context,
        Dialect dialect,
        @Nullable RowFiles rowFiles,
        EarlySettling earlySettling,
        LongConsumer memory,
        BiConsumer<TableState, List<String>> indexesUsed) {
    /** For the files of no rows on which a reader fails that would otherwise get wrong ones. */
    MetadataFolder folderOfStops(TableState table) {
        return new MetadataFolder(
                context.store(),
                context.cache(),
                table.paths().iceberg(context.scheduler().nowMillis()),
                new IcebergView(new Schema(List.of(), List.of()), Map.of()));
    }
}
