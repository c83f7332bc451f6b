package io.tidemark.format.parquet.write;

import io.tidemark.format.parquet.footer.FileSchema;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.schema.Column;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/** Buffers one row group, compressed. */
public final class GroupWriter {
    private static final ParquetProperties PROPERTIES = ParquetProperties.builder()
            .withPageSize(8 << 10)
            .withDictionaryPageSize(64 << 10)
            .withMinRowCountForPageSizeCheck(1)
            .withSizeStatisticsEnabled(false)
            .build();

    private final List<LeafWriter> leaves = new ArrayList<>();
    private final FieldWriter[] fields;
    private final ColumnWriteStore store;
    private int rows;

    public GroupWriter(List<Column> columns, List<SchemaElement> elements, FileSchema schema) {
        Iterator<SchemaElement> remaining = elements.iterator();
        MessageType message = new MessageType("table", children(remaining.next(), remaining));
        List<ColumnDescriptor> descriptors = message.getColumns();
        for (Leaf leaf : schema.leaves()) {
            ColumnDescriptor descriptor = descriptors.get(leaf.index());
            leaves.add(new LeafWriter(leaf, descriptor, () -> store().getColumnWriter(descriptor)));
        }
        this.store = PROPERTIES.newColumnWriteStore(message, descriptor -> leaves.get(descriptors.indexOf(descriptor)));
        this.fields = new FieldWriter[columns.size()];
        Arrays.setAll(
                fields, i -> new FieldWriter(columns.get(i), schema.fields().get(i), "", leaves));
    }

    public void write(@Nullable Object[] row) {
        for (int i = 0; i < fields.length; i++) {
            fields[i].write(row[i], 0);
        }
        store.endRecord();
        rows++;
    }

    public int rows() {
        return rows;
    }

    public long sizeInBytes() {
        long bytes = 0;
        for (LeafWriter leaf : leaves) {
            bytes += leaf.chunk().sizeInBytes();
        }
        return bytes;
    }

    public void finish(FileWriter file) throws IOException {
        store.flush();
        for (LeafWriter leaf : leaves) {
            file.addChunk(leaf.chunk(), leaf.statistics());
        }
        file.endGroup(rows);
        store.close();
    }

    private ColumnWriteStore store() {
        return store;
    }

    private static List<org.apache.parquet.schema.Type> children(
            SchemaElement parent, Iterator<SchemaElement> remaining) {
        List<org.apache.parquet.schema.Type> children = new ArrayList<>();
        for (int i = 0; i < parent.getNum_children(); i++) {
            SchemaElement element = remaining.next();
            Repetition repetition =
                    Repetition.valueOf(element.getRepetition_type().name());
            if (element.isSetType()) {
                String physical = element.getType().name();
                children.add(org.apache.parquet.schema.Types.primitive(
                                PrimitiveTypeName.valueOf(physical.equals("BYTE_ARRAY") ? "BINARY" : physical),
                                repetition)
                        .length(element.getType_length())
                        .as(
                                element.isSetPrecision()
                                        ? LogicalTypeAnnotation.decimalType(element.getScale(), element.getPrecision())
                                        : null)
                        .named(element.getName()));
            } else {
                children.add(new GroupType(repetition, element.getName(), children(element, remaining)));
            }
        }
        return children;
    }
}
