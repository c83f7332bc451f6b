package io.tidemark.node.plan;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.FieldNames;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Types;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.stream.Stream;

/**
 * Files with no field ids, on which engines disagree. Unlike Iceberg's readers and ours, Trino finds their columns in any letter case.
 */
record MappedFiles(List<Binding> bindings) {
    static final MappedFiles NONE = new MappedFiles(List.of());

    static MappedFiles among(Stream<DataFile> files) {
        return new MappedFiles(files.map(file -> file.source().binding())
                .filter(binding -> binding.names() != null)
                .distinct()
                .toList());
    }

    boolean areReadAlike(Column column) {
        return bindings.stream().allMatch(binding -> binds(binding, column.id()))
                && Types.children(column.type()).stream().allMatch(this::areReadAlike);
    }

    private static boolean binds(Binding binding, int columnId) {
        return binding.constants().containsKey(columnId)
                || (binding.names() instanceof FieldNames names && names.binds(columnId));
    }
}
