package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table is made again, with a new file at the path of one that this node has read. */
class ReplacedFileTest {
    private static final Schema SCHEMA = Fixture.schema("status string");

    private final Fixture fixture = new Fixture();

    @TempDir
    Path folder;

    @Test
    void aFileWithTheSameFooterGivesItsOwnValues() throws IOException {
        ParquetSource first = take("a", "b", "c", "d");
        assertThat(secondRowOf(first)).isEqualTo("b");

        ParquetSource second = take("a", "c", "b", "d");

        assertThat(second.footerChecksum()).isEqualTo(first.footerChecksum());
        assertThat(secondRowOf(second)).isEqualTo("c");
    }

    private ParquetSource take(String... values) throws IOException {
        fixture.writeForeign(
                folder.resolve("0.parquet"),
                "required binary status (STRING);",
                options -> options.withPageWriteChecksumEnabled(false),
                20_000,
                (row, number) -> row.add("status", values[number % values.length]));
        return fixture.files.inspect("0.parquet", SCHEMA);
    }

    private Object secondRowOf(ParquetSource file) {
        return fixture.files.fetch(file, SCHEMA.columns(), new int[] {1}).get(0)[0];
    }
}
