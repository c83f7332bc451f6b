package io.tidemark.iceberg.read;

import static io.tidemark.format.parquet.write.StoredTypes.NO_FIELD_ID;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * PyIceberg's request for a plan names neither a snapshot nor the table's id. So its handle of a dropped table would read
 * the next table of that name, under the old columns. Such a table's plans therefore begin with a file of no rows, whose one
 * column has no field id and a name that only this table's mapping knows. Another such file stops a handle that would read a later one's snapshot.
 */
record OldHandles(Storage context, TableState state) {
    private record HadForerunner(TablePaths origin) implements CacheKey {}

    /** Empty if every handle that can have sent the request has the planned rows. */
    List<org.apache.iceberg.DataFile> stopsFor(Planning planning, JsonNode request, String tableUuid) {
        List<org.apache.iceberg.DataFile> stops = new ArrayList<>();
        if (!planning.dialect().mayBePython() || request.hasNonNull("snapshot-id")) {
            return stops;
        }
        if (hadForerunner()) {
            // It sorts after the folders of hours, so it lasts as long as the table.
            stops.add(stop(state.paths().iceberg(), PythonMetadata.identityOf(tableUuid)));
        }
        if (request.get(ScanPlanner.DOUBTED_WRITE) instanceof JsonNode write
                && planning.dialect().isPython()
                && (state.following() == null || planning.rowFiles() != null)) {
            stops.add(stop(
                    state.paths().iceberg(context.scheduler().nowMillis()), PythonMetadata.markOf(write.asLong())));
        }
        return stops;
    }

    private org.apache.iceberg.DataFile stop(String folder, String name) {
        IcebergView noColumns = new IcebergView(new Schema(List.of(), List.of()), Map.of());
        return new MetadataFolder(context.store(), context.cache(), folder, noColumns)
                .emptyFile(name, List.of(new Column(NO_FIELD_ID, name, Type.Primitive.LONG, false)));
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
