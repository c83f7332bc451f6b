package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.LocalInputFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StockChecksumTest {
    @Test
    void aReaderThatIgnoresPageChecksumsStillNoticesAFlippedBit(@TempDir Path folder) throws IOException {
        Fixture fixture = new Fixture();
        List<Object[]> rows =
                new Random(1).longs(500).mapToObj(value -> new Object[] {value}).toList();
        fixture.write("a.parquet", Fixture.schema("amount long").columns(), rows);
        assertThat(firstPage(fixture.store.get("a.parquet"), folder)).hasSizeGreaterThan(1000);

        byte[] bytes = fixture.store.get("a.parquet").clone();
        bytes[1000] ^= 1;
        assertThatThrownBy(() -> firstPage(bytes, folder)).hasStackTraceContaining("doesn't match checksum");
    }

    private static byte[] firstPage(byte[] bytes, Path folder) throws IOException {
        LocalInputFile file = new LocalInputFile(Files.write(folder.resolve("a.parquet"), bytes));
        try (ParquetFileReader reader =
                ParquetFileReader.open(file, ParquetReadOptions.builder().build())) {
            DataPageV1 page = (DataPageV1) reader.readNextRowGroup()
                    .getPageReader(
                            reader.getFileMetaData().getSchema().getColumns().get(0))
                    .readPage();
            return page.getBytes().toInputStream().readAllBytes();
        }
    }
}
