package io.tidemark.trino;

import com.google.inject.Injector;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoInputFile;
import io.trino.filesystem.memory.MemoryFileSystem;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.orc.OrcReaderOptions;
import io.trino.parquet.ParquetDataSource;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.cache.ParquetFooterCache;
import io.trino.parquet.reader.MetadataReader;
import io.trino.plugin.base.metrics.FileFormatDataSourceStats;
import io.trino.plugin.hive.parquet.TrinoParquetDataSource;
import io.trino.plugin.iceberg.IcebergColumnHandle;
import io.trino.plugin.iceberg.IcebergFileFormat;
import io.trino.plugin.iceberg.IcebergPageSourceProvider;
import io.trino.plugin.iceberg.IcebergTableCredentials;
import io.trino.plugin.iceberg.IcebergTableHandle;
import io.trino.plugin.iceberg.PartitionData;
import io.trino.plugin.iceberg.encryption.EncryptionManagerFactory;
import io.trino.plugin.iceberg.fileio.ForwardingFileIoFactory;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.ArrayBlock;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarMap;
import io.trino.spi.block.MapBlock;
import io.trino.spi.block.RowBlock;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.DynamicFilter;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.TypeManager;
import io.trino.spi.type.TypeUtils;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Reads a plan's rows with Iceberg's own reader, as one more data file of the table. */
record RowsDecoder(Injector iceberg) {
    private static final Location FILE = Location.of("memory:///plan.parquet");

    /** The coordinator holds these until the workers have them. */
    private static final long MOST_BYTES = 64 << 20;

    static List<IcebergColumnHandle> columnsOf(IcebergTableHandle table) {
        return Stream.concat(table.getProjectedColumns().stream(), enforced(table).keySet().stream())
                .distinct()
                .toList();
    }

    /** Empty if the rows are too large, or their columns may not be as Trino reads them. */
    Optional<List<RowsSplit>> splitsOf(ConnectorSession session, IcebergTableHandle table, byte[] parquet)
            throws IOException {
        MemoryFileSystem files = new MemoryFileSystem();
        files.newOutputFile(FILE).createOrOverwrite(parquet);
        Schema schema = SchemaParser.fromJson(table.getTableSchemaJson());
        List<IcebergColumnHandle> columns = columnsOf(table);
        Schema received = schemaOf(files.newInputFile(FILE));
        Schema wanted = TypeUtil.select(
                schema, columns.stream().map(IcebergColumnHandle::getId).collect(Collectors.toSet()));
        if (!TypeUtil.indexById(wanted.asStruct()).keySet().stream()
                .allMatch(id -> holds(received, schema.findField(id)))) {
            return Optional.empty();
        }
        try (ConnectorPageSource pages = readerOf(files)
                .createPageSource(
                        session,
                        columns,
                        schema,
                        PartitionSpec.unpartitioned(),
                        new PartitionData(new Object[0]),
                        List.of(),
                        DynamicFilter.EMPTY,
                        TupleDomain.all(),
                        TupleDomain.all(),
                        FILE.toString(),
                        0,
                        parquet.length,
                        parquet.length,
                        0,
                        IcebergFileFormat.PARQUET,
                        new IcebergTableCredentials(Map.of(), List.of()),
                        OptionalLong.empty(),
                        OptionalLong.empty(),
                        Optional.empty(),
                        AggregatedMemoryContext.newSimpleAggregatedMemoryContext(),
                        Optional.empty())) {
            return pack(pages, columns, enforced(table), parquet.length);
        }
    }

    private static Map<IcebergColumnHandle, Domain> enforced(IcebergTableHandle table) {
        return table.getEnforcedPredicate().getDomains().orElseThrow();
    }

    /** The reader would fill a missing field with nulls. */
    private static boolean holds(Schema received, Types.NestedField field) {
        return received.findField(field.fieldId()) instanceof Types.NestedField found
                && field.initialDefaultLiteral() == null
                && switch (field.type().typeId()) {
                    case STRUCT, LIST, MAP -> true;
                    // Iceberg's conversion of a footer ignores the annotation.
                    case UUID -> found.type().equals(Types.FixedType.ofLength(16));
                    case FIXED -> found.type().equals(Types.BinaryType.get());
                    default -> found.type().equals(field.type());
                };
    }

    private static Schema schemaOf(TrinoInputFile file) throws IOException {
        try (ParquetDataSource source = new TrinoParquetDataSource(
                file, ParquetReaderOptions.defaultOptions(), new FileFormatDataSourceStats())) {
            return ParquetSchemaUtil.convertAndPrune(MetadataReader.readFooter(source, Optional.empty())
                    .getFileMetaData()
                    .getSchema());
        }
    }

    private IcebergPageSourceProvider readerOf(MemoryFileSystem files) {
        return new IcebergPageSourceProvider(
                (_, _) -> files,
                iceberg.getInstance(ForwardingFileIoFactory.class),
                new FileFormatDataSourceStats(),
                new OrcReaderOptions(),
                ParquetReaderOptions.defaultOptions(),
                iceberg.getInstance(TypeManager.class),
                ParquetFooterCache.noop(),
                Optional.empty(),
                iceberg.getInstance(EncryptionManagerFactory.class));
    }

    /** Also applies the conditions on partitions, which Trino leaves to the connector. */
    private static Optional<List<RowsSplit>> pack(
            ConnectorPageSource pages,
            List<IcebergColumnHandle> columns,
            Map<IcebergColumnHandle, Domain> enforced,
            long received) {
        List<RowsSplit> splits = new ArrayList<>();
        PageBuilder rows = new PageBuilder(
                columns.stream().map(IcebergColumnHandle::getType).toList());
        long bytes = 0;
        while (!pages.isFinished()) {
            Page page = pages.getNextSourcePage() instanceof SourcePage next ? next.getPage() : new Page(0);
            if (IntStream.range(0, page.getChannelCount())
                    .mapToObj(page::getBlock)
                    .anyMatch(RowsDecoder::hasStructOfNulls)) {
                return Optional.empty();
            }
            for (int row = 0; row < page.getPositionCount(); row++) {
                if (passes(page, row, columns, enforced)) {
                    append(page, row, rows);
                }
                if (rows.isFull()) {
                    bytes += rows.getSizeInBytes();
                    if (bytes > MOST_BYTES) {
                        return Optional.empty();
                    }
                    splits.add(drain(rows, columns, 0));
                }
            }
        }
        splits.add(drain(rows, columns, received));
        return Optional.of(splits);
    }

    /** Trino reads such a struct as null if its file has none of the fields, and only the file can tell. */
    private static boolean hasStructOfNulls(Block values) {
        return IntStream.range(0, values.getPositionCount())
                .filter(row -> !values.isNull(row))
                .anyMatch(row -> {
                    int at = values.getUnderlyingValuePosition(row);
                    return switch (values.getUnderlyingValueBlock()) {
                        case RowBlock structs -> {
                            List<Block> fields = RowBlock.getRowFieldsFromBlock(structs.getRegion(at, 1));
                            yield fields.stream().allMatch(field -> field.isNull(0))
                                    || fields.stream().anyMatch(RowsDecoder::hasStructOfNulls);
                        }
                        case ArrayBlock lists -> hasStructOfNulls(lists.getArray(at));
                        case MapBlock maps ->
                            hasStructOfNulls(ColumnarMap.toColumnarMap(maps.getRegion(at, 1))
                                    .getValuesBlock());
                        default -> false;
                    };
                });
    }

    private static boolean passes(
            Page page, int row, List<IcebergColumnHandle> columns, Map<IcebergColumnHandle, Domain> conditions) {
        return conditions.entrySet().stream()
                .allMatch(condition -> condition
                        .getValue()
                        .includesNullableValue(TypeUtils.readNativeValue(
                                condition.getKey().getType(),
                                page.getBlock(columns.indexOf(condition.getKey())),
                                row)));
    }

    private static void append(Page page, int row, PageBuilder rows) {
        rows.declarePosition();
        for (int channel = 0; channel < page.getChannelCount(); channel++) {
            Block block = page.getBlock(channel);
            rows.getBlockBuilder(channel)
                    .append(block.getUnderlyingValueBlock(), block.getUnderlyingValuePosition(row));
        }
    }

    private static RowsSplit drain(PageBuilder rows, List<IcebergColumnHandle> columns, long received) {
        Page page = rows.build();
        rows.reset();
        Map<Integer, Block> blocks = new HashMap<>();
        for (int channel = 0; channel < columns.size(); channel++) {
            blocks.put(columns.get(channel).getId(), page.getBlock(channel));
        }
        return new RowsSplit(page.getPositionCount(), blocks, received);
    }
}
