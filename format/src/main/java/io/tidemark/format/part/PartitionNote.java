package io.tidemark.format.part;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.partition.FieldTransform;
import io.tidemark.format.schema.Partition;
import io.tidemark.format.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part's partition in its sidecar, so that a commit need not read the data file. A part with none may have rows of any.
 *
 * <pre>section = (present:u8 value:utf?)*</pre>
 */
final class PartitionNote {
    private static final long SECTION = Long.MAX_VALUE - 4;

    private PartitionNote() {}

    static Sidecar addTo(Sidecar sidecar, Partition partition) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            for (String value : partition.values()) {
                out.writeBoolean(value != null);
                if (value != null) {
                    out.writeUTF(value);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sidecar.with(SECTION, bytes.toByteArray());
    }

    /** Every reader would fail on a value that is not of its field, so it is checked before it enters the table. */
    static @Nullable Partition in(Sidecar sidecar, String location, Schema schema) {
        byte[] section = sidecar.sections().get(SECTION);
        if (section == null || !schema.partitioned()) {
            return null;
        }
        if (section.length == 0) {
            return Partition.OTHER;
        }
        List<@Nullable String> values = new ArrayList<>();
        try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(section))) {
            for (FieldTransform field : FieldTransform.allOf(schema)) {
                String value = in.readBoolean() ? in.readUTF() : null;
                if (value != null) {
                    field.valueOf(value);
                }
                values.add(value);
            }
        } catch (IOException | RuntimeException e) {
            throw new DamagedObjectException(location, "its partition does not fit the table", e);
        }
        return new Partition(values);
    }
}
