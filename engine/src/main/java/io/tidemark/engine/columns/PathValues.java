package io.tidemark.engine.columns;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Values;
import io.tidemark.store.Locations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What the {@code name=value} folders in a file's path say.
 *
 * @param partitions from the outermost in, with each name once
 */
public record PathValues(String location, List<PartitionFolder> partitions) {
    public static PathValues of(String location) {
        return below("", location);
    }

    public static PathValues below(String folder, String location) {
        String below = location.startsWith(folder) ? location.substring(folder.length()) : "";
        List<PartitionFolder> partitions = new ArrayList<>();
        for (String name : below.substring(0, below.lastIndexOf('/') + 1).split("/", -1)) {
            PartitionFolder.of(name, Locations.isFileUri(location)).ifPresent(inner -> {
                partitions.removeIf(outer -> outer.column().equalsIgnoreCase(inner.column()));
                partitions.add(inner);
            });
        }
        return new PathValues(location, partitions);
    }

    public boolean namesAny(Schema schema) {
        return schema.columns().stream().anyMatch(this::names);
    }

    /** The ids of the columns that it names. */
    public Set<Integer> columnsIn(Schema schema) {
        return schema.columns().stream().filter(this::names).map(Column::id).collect(Collectors.toSet());
    }

    public boolean names(Column column) {
        return partitionOf(column).isPresent();
    }

    /** A column that the file itself holds comes from there. */
    public Binding bind(Schema schema, FileOutline file) {
        Map<Integer, String> constants = new TreeMap<>();
        for (Column column : schema.columns()) {
            partitionOf(column)
                    .filter(_ -> !file.holds(column.name()))
                    .flatMap(partition -> constant(partition, column.type(), file))
                    .ifPresent(text -> constants.put(column.id(), text));
        }
        return new Binding(false, constants);
    }

    /** For rows that are copied from behind a link. Either path may give a value, and where both do they must agree. */
    public Binding bindThroughLink(PathValues real, Schema schema, FileOutline file) {
        Map<Integer, String> meant = bind(schema, file).constants();
        Map<Integer, String> constants = new TreeMap<>(real.bind(schema, file).constants());
        for (Column column : schema.columns()) {
            if (names(column)
                    && real.names(column)
                    && !Objects.equals(meant.get(column.id()), constants.get(column.id()))) {
                throw refuse("it leads through a link to a file whose own path gives another '" + column.name() + "'");
            }
        }
        constants.putAll(meant);
        return new Binding(false, constants);
    }

    /** As {@link Values#text} gives a value of this type. Empty for null. */
    public Optional<String> constant(PartitionFolder partition, Type type, FileOutline file) {
        if (goesOnAfterASlash(partition, file)) {
            throw refuse("fastparquet does not escape '/', so the value of its folder " + partition
                    + " seems to go on in the next one. Write the files with pyarrow, which escapes it.");
        }
        try {
            return partition.value(file.writer()).map(bytes -> {
                String text = type == Type.Primitive.BINARY
                        ? Values.text(type, bytes)
                        : Values.ofUtf8(bytes, 0, bytes.length);
                Values.parse(type, text);
                return text;
            });
        } catch (IllegalArgumentException | TidemarkException unfit) {
            throw refuse("its folder " + partition + " gives no usable value: " + unfit.getMessage());
        }
    }

    /** For a route that takes no values from paths, and would give null in their place. */
    public void requireNone(Schema schema, ParquetFiles parquet) {
        if (namesAny(schema)) {
            bind(schema, parquet.outlineOf(location)).constants().keySet().stream()
                    .findFirst()
                    .ifPresent(id -> {
                        throw refuse("only its path holds the column '"
                                + schema.column(id).name()
                                + "', which would be null here. Add the file with `tidemark import`.");
                    });
        }
    }

    public TidemarkException refuse(String why) {
        return ErrorCode.INVALID.error("Cannot import " + location + ": " + why);
    }

    /** Joining the folders again could give another value, since a path keeps no empty names. */
    private boolean goesOnAfterASlash(PartitionFolder partition, FileOutline file) {
        if (!PartitionFolder.escapesNothing(file.writer())
                || !file.partitionedBy().contains(partition.column())) {
            return false;
        }
        List<String> names = List.of(location.split("/", -1));
        List<String> columns = file.partitionedBy();
        // Inside its own folder lie only those of later columns, in their order.
        int inner = columns.size();
        boolean reached = false;
        for (String name : names.subList(0, names.size() - 1).reversed()) {
            Optional<PartitionFolder> folder = PartitionFolder.of(name, Locations.isFileUri(location));
            int place = folder.map(level -> columns.indexOf(level.column())).orElse(-1);
            if (place == columns.indexOf(partition.column())) {
                if (!folder.orElseThrow().toString().equals(partition.toString())) {
                    return true;
                }
                reached = true;
            } else if (!reached && (place < 0 || place >= inner)) {
                return true;
            }
            inner = place;
        }
        return false;
    }

    private Optional<PartitionFolder> partitionOf(Column column) {
        return partitions.stream()
                .filter(partition -> partition.column().equalsIgnoreCase(column.name()))
                .findFirst();
    }
}
