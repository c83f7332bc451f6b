package io.tidemark.trino;

import static io.trino.spi.type.VarcharType.VARCHAR;

import io.tidemark.connector.EngineTable;
import io.tidemark.connector.SqlIndexes;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorTableExecuteHandle;
import io.trino.spi.connector.TableProcedureExecutionMode;
import io.trino.spi.connector.TableProcedureMetadata;
import io.trino.spi.session.PropertyMetadata;
import io.trino.spi.type.ArrayType;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A call of {@code create_index} or {@code drop_index}, by {@code ALTER TABLE ... EXECUTE}. */
public record IndexProcedure(
        EngineTable table,
        boolean creates,
        String name,
        List<String> columns,
        List<String> include,
        String layout,
        @Nullable Long maxRowsPerSecond,
        boolean lenient)
        implements ConnectorTableExecuteHandle {
    private static final String CREATE = "CREATE_INDEX";
    private static final String DROP = "DROP_INDEX";
    private static final PropertyMetadata<String> NAME =
            PropertyMetadata.stringProperty("name", "The index's name", null, false);

    static final Set<TableProcedureMetadata> ALL = Set.of(
            new TableProcedureMetadata(
                    CREATE,
                    TableProcedureExecutionMode.coordinatorOnly(),
                    List.of(
                            NAME,
                            texts("columns", "The columns or terms to index"),
                            texts("include", "Further columns that a covering index holds"),
                            PropertyMetadata.stringProperty("layout", "sorted or hash", "", false),
                            PropertyMetadata.longProperty("max_rows_per_second", "Slows the build", null, false),
                            PropertyMetadata.booleanProperty(
                                    "if_not_exists", "Keeps an index of that name", false, false))),
            new TableProcedureMetadata(
                    DROP,
                    TableProcedureExecutionMode.coordinatorOnly(),
                    List.of(
                            NAME,
                            PropertyMetadata.booleanProperty(
                                    "if_exists", "A missing index is no error", false, false))));

    static boolean isNamed(String procedure) {
        return procedure.equals(CREATE) || procedure.equals(DROP);
    }

    static IndexProcedure of(EngineTable table, String procedure, Map<String, Object> arguments) {
        boolean creates = procedure.equals(CREATE);
        List<String> columns = textsIn(arguments, "columns");
        if (!(arguments.get(NAME.getName()) instanceof String name) || (creates && columns.isEmpty())) {
            throw invalid(creates ? "create_index needs name and columns" : "drop_index needs name");
        }
        return new IndexProcedure(
                table,
                creates,
                name,
                columns,
                textsIn(arguments, "include"),
                (String) arguments.getOrDefault("layout", ""),
                (Long) arguments.get("max_rows_per_second"),
                Objects.equals(arguments.get(creates ? "if_not_exists" : "if_exists"), true));
    }

    void run(SqlIndexes indexes) {
        if (creates) {
            indexes.create(SqlIndexes.definition(name, columns, include, layout, maxRowsPerSecond), lenient);
        } else {
            indexes.drop(name, lenient);
        }
    }

    private static List<String> textsIn(Map<String, Object> arguments, String argument) {
        List<?> texts = (List<?>) arguments.getOrDefault(argument, List.of());
        if (texts.stream().anyMatch(Objects::isNull)) {
            throw invalid(argument + " cannot hold a null");
        }
        return texts.stream().map(String.class::cast).toList();
    }

    private static PropertyMetadata<?> texts(String name, String description) {
        return new PropertyMetadata<>(
                name,
                description,
                new ArrayType(VARCHAR),
                List.class,
                List.of(),
                false,
                List.class::cast,
                list -> list);
    }

    private static TrinoException invalid(String message) {
        return new TrinoException(StandardErrorCode.INVALID_PROCEDURE_ARGUMENT, message);
    }
}
