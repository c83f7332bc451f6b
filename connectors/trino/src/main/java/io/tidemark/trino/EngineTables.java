package io.tidemark.trino;

import io.tidemark.connector.EngineTable;
import io.tidemark.connector.PlanClient;
import io.tidemark.connector.Source;
import io.tidemark.connector.SqlIndexes;
import io.tidemark.core.TidemarkException;
import io.trino.plugin.iceberg.IcebergMetadata;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.LoadedTables;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.classloader.ThreadContextClassLoader;
import io.trino.spi.connector.ConnectorSession;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Leads from Trino's tables to their indexes. */
final class EngineTables {
    private EngineTables() {}

    static EngineTable of(IcebergMetadata transaction, ConnectorSession session, IcebergTableHandle handle) {
        try (var _ = new ThreadContextClassLoader(TidemarkConnector.LOADER)) {
            Table table = LoadedTables.of(transaction, session, handle);
            return new EngineTable(
                    Source.iceberg(
                            String.valueOf(((HasTableOperations) table)
                                    .operations()
                                    .current()
                                    .uuid()),
                            table.location()),
                    // Trino has the levels of a nested namespace in one name.
                    Stream.concat(Stream.of(handle.getSchemaName().split("\\.")), Stream.of(handle.getTableName()))
                            .toList(),
                    fieldsIn(table.schema().asStruct(), List.of()).collect(Collectors.toSet()));
        }
    }

    private static Stream<List<String>> fieldsIn(Type type, List<String> parent) {
        if (type instanceof Types.StructType struct) {
            return struct.fields().stream().flatMap(field -> {
                List<String> path =
                        Stream.concat(parent.stream(), Stream.of(field.name())).toList();
                return Stream.concat(Stream.of(path), fieldsIn(field.type(), path));
            });
        }
        return type instanceof Types.ListType list ? fieldsIn(list.elementType(), parent) : Stream.empty();
    }

    static <T> T withIndexes(PlanClient client, EngineTable table, Function<SqlIndexes, T> statement) {
        try (var _ = new ThreadContextClassLoader(TidemarkConnector.LOADER);
                SqlIndexes indexes = client.indexesOf(table)) {
            return statement.apply(indexes);
        } catch (TidemarkException e) {
            throw new TrinoException(
                    switch (e.code()) {
                        case INVALID -> StandardErrorCode.INVALID_PROCEDURE_ARGUMENT;
                        case UNAUTHORIZED, FORBIDDEN -> StandardErrorCode.PERMISSION_DENIED;
                        case NOT_FOUND -> StandardErrorCode.NOT_FOUND;
                        case EXISTS -> StandardErrorCode.ALREADY_EXISTS;
                        case UNAVAILABLE -> StandardErrorCode.GENERIC_INTERNAL_ERROR;
                        default -> StandardErrorCode.GENERIC_USER_ERROR;
                    },
                    e.getMessage(),
                    e);
        }
    }
}
