package io.tidemark.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;

class AvroBlocksTest {
    private final ObjectStore store = new MemoryStore();
    private final StoreFileIO io = new StoreFileIO(store, UnaryOperator.identity());

    @Test
    void aFileOpensOnlyIfItEndsWithItsHeaderOrAWholeBlock() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Set<Long> ends = new HashSet<>();
        try (DataFileWriter<String> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
            ends.add(writer.create(Schema.create(Schema.Type.STRING), out).sync());
            for (int block = 0; block < 3; block++) {
                writer.append("entry".repeat(20 * block));
                ends.add(writer.sync());
            }
        }
        byte[] whole = out.toByteArray();

        for (int length = DataFileConstants.MAGIC.length; length <= whole.length + 1; length++) {
            String path = length + ".avro";
            store.put(path, Arrays.copyOf(whole, length));

            if (ends.contains((long) length)) {
                assertThat(io.newInputFile(path).getLength()).isEqualTo(length);
            } else {
                assertThatThrownBy(() -> io.newInputFile(path))
                        .isInstanceOf(DamagedObjectException.class)
                        .hasMessageContainingAll(path, "not a whole Avro file");
            }
        }
    }
}
