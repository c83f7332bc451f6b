package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.engine.Storage;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.iceberg.metadata.IcebergView;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * PyIceberg's request for a plan names neither a snapshot nor the table's id. So its handle of a dropped table would read
 * the next table of that name, under the old columns. Such a table's plans therefore begin with a file of no rows, whose one
 * column has no field id and a name that only this table's mapping knows.
 */
record OldHandles(Storage context, TableState state) {
    private static final int NO_FIELD_ID = -1;

    private record HadForerunner(TablePaths origin) implements CacheKey {}

    /** Empty if every handle that can have sent the request is of this table. */
    Optional<org.apache.iceberg.DataFile> stopFor(Dialect dialect, JsonNode request, String tableUuid) {
        if (!dialect.mayBePython() || request.hasNonNull("snapshot-id") || !hadForerunner()) {
            return Optional.empty();
        }
        String name = PythonMetadata.identityOf(tableUuid);
        Schema schema = new Schema(List.of(), List.of());
        // It sorts after the folders of hours, so it lasts as long as the table.
        var file = new MetadataFolder(
                        context.store(), context.cache(), state.paths().iceberg(), new IcebergView(schema, Map.of()))
                .emptyFile(name, List.of(new Column(NO_FIELD_ID, name, Type.Primitive.LONG, false)));
        return Optional.of(file);
    }

    /** Polars knows no name mapping, and so passes that file. Only a column that it names can give its handle away. */
    void refuseOtherColumns(Dialect dialect, JsonNode request, ClientSchemas schemas) {
        new PlanRequest(request)
                .names()
                .filter(name ->
                        dialect.isPython() && schemas.meaningsOf(name).findAny().isEmpty() && hadForerunner())
                .forEach(name -> {
                    throw ErrorCode.INVALID.error("Cannot plan a scan of table '" + state.name()
                            + "': it has no column '" + name + "' since it was made again. Load it again.");
                });
    }

    private boolean hadForerunner() {
        return context.cache()
                .get(
                        new HadForerunner(state.paths()),
                        () -> new Catalog(context.store())
                                .latest(state.name())
                                .filter(entry -> entry.generation() == 0)
                                .isEmpty(),
                        _ -> 0);
    }
}
