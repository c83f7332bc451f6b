package io.tidemark.engine.columns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.format.parquet.FileOutline;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PathValuesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            v=a%20b+50%                        | parquet-mr                      | string | a b+50%
            v=a%20b                            | fastparquet-python version 2025 | string | a%20b
            v=M%C3%BCller                      | parquet-cpp-arrow               | string | Müller
            v=NULL                             | parquet-mr                      | string | NULL
            v=NULL                             | DuckDB version v1.4.4 (build 1) | long   |
            v=NULL                             | DuckDB                          | string |
            v=%4EULL                           | DuckDB version v1.5.1 (build 1) | string | NULL
            v=LHR1                             | parquet-cpp-arrow               | binary | TEhSMQ==
            v=%FC                              | parquet-cpp-arrow               | binary | /A==
            V=old/v=__HIVE_DEFAULT_PARTITION__ | parquet-mr                      | string |
            other=%FC/v=1                      | parquet-mr                      | long   | 1
            """)
    void aValueIsWhatItsWriterMeantInAFolderAndInS3(
            String folders, String writer, String type, @Nullable String meant) {
        String path = "/lake/" + folders + "/a.parquet";
        for (String location : List.of(Path.of(path).toUri().toString(), "s3:/" + path)) {
            assertThat(constants(location, writer, type))
                    .containsExactlyElementsOf(meant == null ? List.of() : List.of(meant));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            v=M%FCller | parquet-mr                      | string | not UTF-8
            v=NULL     | DuckDB version v1.5.1 (build 1) | string | Rename the folder
            v=x        | parquet-mr                      | long   | Invalid long
            """)
    void aValueThatCannotBeKnownIsRefusedByItsFolder(String folder, String writer, String type, String cause) {
        assertThatThrownBy(() -> constants("s3://lake/" + folder + "/a.parquet", writer, type))
                .hasMessageContainingAll(folder, cause);
    }

    @ParameterizedTest
    @CsvSource({
        "v=a/k=b, a",
        "v=a/v=a/k=b, a",
        "day=1/t/v=a/k=b, a",
        "v=a/k=b/k=c,",
        "v=a/k=b/k=b,",
        "v=a/v=b/k=c,",
        "v=a/x/v=b/k=c,",
        "v=a/k=b/v=c,"
    })
    void aValueOfFastparquetThatLooksLikeFurtherFoldersIsRefused(String folders, @Nullable String meant) {
        FileOutline file = new FileOutline(
                List.of(),
                "fastparquet-python version 2025",
                Map.of(),
                new BitSet(),
                List.of(),
                List.of("v", "k"),
                null);
        Supplier<Collection<String>> values = () -> constants("s3://lake/" + folders + "/a.parquet", file, "string");
        if (meant == null) {
            assertThatThrownBy(values::get).hasMessageContainingAll("fastparquet", "'/'");
        } else {
            assertThat(values.get()).containsExactly(meant);
        }
    }

    private static Collection<String> constants(String location, String writer, String type) {
        return constants(
                location, new FileOutline(List.of(), writer, Map.of(), new BitSet(), List.of(), List.of(), null), type);
    }

    private static Collection<String> constants(String location, FileOutline file, String type) {
        return PathValues.of(location)
                .bind(Schemas.create(List.of(new ColumnDefinition("v", type, false)), List.of()), file)
                .constants()
                .values();
    }
}
