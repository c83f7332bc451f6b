package io.tidemark.iceberg.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/** The values of a file's partition that a client may act on. Rows share a copy only if their files agree in these. */
record CopyPartition(int specId, List<@Nullable Object> values) {
    static CopyPartition of(DataFile file, PartitionSpec spec, Predicate<PartitionField> matters) {
        List<@Nullable Object> values = new ArrayList<>();
        for (int i = 0; i < spec.fields().size(); i++) {
            if (matters.test(spec.fields().get(i))) {
                Object value = file.partition().get(i, Object.class);
                values.add(value instanceof CharSequence text ? text.toString() : value);
            }
        }
        return new CopyPartition(spec.specId(), values);
    }
}
