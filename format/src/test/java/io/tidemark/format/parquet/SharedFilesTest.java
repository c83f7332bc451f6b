package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.tidemark.format.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Files from many writers, out of the apache/parquet-testing repository, or those in the folder {@code -Dfuzz.files}. */
class SharedFilesTest {
    private static final Path FOLDER = Path.of(System.getProperty("fuzz.files", "../../shared/parquet-files"));

    static List<Path> sharedFiles() throws IOException {
        assumeTrue(Files.isDirectory(FOLDER), "shared/parquet-files is not beside the repository");
        try (Stream<Path> files = Files.list(FOLDER)) {
            return files.filter(file -> file.toString().endsWith(".parquet"))
                    .sorted()
                    .toList();
        }
    }

    @TestFactory
    Stream<DynamicTest> eachFileReadsAndSurvivesARewriteWithParquetJavasValues(@TempDir Path folder)
            throws IOException {
        return sharedFiles().stream()
                .map(file -> dynamicTest(file.getFileName().toString(), () -> {
                    Fixture fixture = new Fixture();
                    String name = file.getFileName().toString();
                    fixture.store.put(name, Files.readAllBytes(file));
                    Schema schema = fixture.schemaOf(name);
                    List<Object[]> expected = Reference.read(file);
                    assertThat(expected).isNotEmpty();

                    ParquetSource source = fixture.files.inspect(name, schema);
                    fixture.assertReads(source, schema.columns(), expected, new Random(1));

                    ParquetSource copy = fixture.write(
                            "copy", schema.columns(), Fixture.scan(fixture.files.open(source), schema.columns()));
                    fixture.assertReads(copy, schema.columns(), expected, new Random(2));
                    Fixture.assertRows(fixture.reference("copy", folder), expected);
                }));
    }
}
