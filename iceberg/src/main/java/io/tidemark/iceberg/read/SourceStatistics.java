package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.plan.OddValues;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Finds the files of a followed table whose statistics would make a plan or its reader pass over rows that meet one filter. */
final class SourceStatistics {
    private enum Flaw {
        FALSE_BOUNDS,
        /** Arrow takes all values of a row group with equal bounds for that one. */
        NAN_AT_ONE_VALUE,
        /** It takes them all to lie between the bounds, and so none to meet a negated bound. */
        NAN_BETWEEN_VALUES,
        /** It takes zeros for -0.0, which a list tells from 0.0. */
        ONLY_ZEROS
    }

    private record Doubt(Column column, Flaw flaw) {}

    /** A source may use a path again. */
    private record Key(
            TablePaths origin,
            String path,
            long size,
            @Nullable Long sequence,
            @Nullable String mapping,
            Doubt doubt) implements CacheKey {}

    private final Storage context;
    private final TableState state;
    private final @Nullable String mapping;
    private final Supplier<Function<DataFile, ParquetSource>> inspectors;
    private @Nullable Function<DataFile, ParquetSource> inspector;
    private final Set<Doubt> ofAllReaders = new HashSet<>();
    private final Set<Doubt> ofArrow = new HashSet<>();
    private final JsonNode filter;

    SourceStatistics(
            Planning planning,
            IcebergSources sources,
            TableState state,
            TableMetadata metadata,
            ClientSchemas schemas,
            JsonNode sent) {
        this.context = planning.context();
        this.state = state;
        this.mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
        this.inspectors = () -> sources.inspector(state, metadata, context.parquet());
        this.filter = PlanRequest.rewritten(
                sent, false, (predicate, negated) -> note(predicate, negated, schemas, planning.dialect()));
    }

    private JsonNode note(ObjectNode predicate, boolean negated, ClientSchemas schemas, Dialect dialect) {
        String name = PlanRequest.namesIn(predicate).findFirst().orElseThrow();
        String type = predicate.path("type").asText();
        List<Column> fields = name.isEmpty()
                ? List.of()
                : schemas.meaningsOf(name)
                        .map(NestedField::fieldId)
                        .distinct()
                        .flatMap(id -> FieldPaths.withId(state.schema(), id).stream())
                        .toList();
        boolean negatedBound = negated && PlanRequest.isBound(predicate);
        boolean forArrow = false;
        for (Column field : fields) {
            Column column = state.schema().column(field.rootId());
            // The one writer that is known for them writes no field ids.
            if (mapping != null && PlanRequest.literalsOf(predicate).findAny().isPresent()) {
                ofAllReaders.add(new Doubt(column, Flaw.FALSE_BOUNDS));
            }
            if (dialect.mayBePython() && OddValues.isFloating(field.type())) {
                forArrow = true;
                if (negatedBound) {
                    ofArrow.add(new Doubt(column, Flaw.NAN_BETWEEN_VALUES));
                } else if ((negated ? Set.of("not-nan", "eq", "in") : Set.of("is-nan", "not-eq", "not-in"))
                        .contains(type)) {
                    ofArrow.add(new Doubt(column, Flaw.NAN_AT_ONE_VALUE));
                }
                if (dialect.skipsZerosFor(schemas, predicate)) {
                    ofArrow.add(new Doubt(column, Flaw.ONLY_ZEROS));
                }
            }
        }
        return forArrow && negatedBound
                ? PlanRequest.join("and", predicate, PlanRequest.test("not-nan", name))
                : predicate;
    }

    /** The filter to rule files out by. Iceberg would turn a negated bound into one that no NaN meets. */
    Expression filter() {
        return Json.read("filter", () -> Expressions.rewriteNot(ExpressionParser.fromJson(filter)));
    }

    /** The paths of the files that have a value outside their bounds in one of the filter's columns. */
    Set<String> falselyBounded(Supplier<SourceManifests> manifests) {
        if (ofAllReaders.isEmpty()) {
            return Set.of();
        }
        List<DataFile> suspects = manifests
                .get()
                .ofCarelessWriters(file -> ifReadable(file, context.parquet()::mayHaveFalseBounds))
                .toList();
        return new OddValues(context)
                .passing(suspects, file -> hasAny(file, ofAllReaders)).stream()
                        .map(DataFile::location)
                        .collect(Collectors.toSet());
    }

    boolean mayMisleadArrow() {
        return !ofArrow.isEmpty();
    }

    boolean misleadArrow(DataFile file) {
        return hasAny(file, ofArrow);
    }

    /** By its footer, since a source's count may be wrong. */
    int rowsOf(DataFile file) {
        return inspector().apply(file).rows();
    }

    private boolean hasAny(DataFile file, Set<Doubt> doubts) {
        return doubts.stream()
                .anyMatch(doubt -> context.cache()
                        .get(
                                new Key(
                                        state.paths(),
                                        file.location(),
                                        file.fileSizeInBytes(),
                                        file.dataSequenceNumber(),
                                        mapping,
                                        doubt),
                                () -> ifReadable(file, source -> has(source, doubt)),
                                _ -> 0));
    }

    private boolean has(ParquetSource file, Doubt doubt) {
        OddValues values = new OddValues(context);
        return switch (doubt.flaw) {
            case FALSE_BOUNDS -> context.parquet().hasFalseBounds(file, doubt.column);
            case NAN_AT_ONE_VALUE -> values.hidesNaN(file, doubt.column, false);
            case NAN_BETWEEN_VALUES -> values.hidesNaN(file, doubt.column, true);
            case ONLY_ZEROS -> values.hasGroupOfZeros(file, doubt.column);
        };
    }

    /** A broken file must not stop a query that does not need it, and one that does hears of it. */
    private boolean ifReadable(DataFile file, Predicate<ParquetSource> test) {
        try {
            return test.test(inspector().apply(file));
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return false;
        }
    }

    private synchronized Function<DataFile, ParquetSource> inspector() {
        inspector = Objects.requireNonNullElseGet(inspector, inspectors);
        return inspector;
    }
}
