package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportPolicyTest {
    private Path base;
    private Path lake;
    private ClusterStore store;
    private ImportPolicy policy;

    @BeforeEach
    void allowALakeThatHoldsTheStore(@TempDir Path temporary) throws IOException {
        base = temporary.toRealPath();
        lake = Files.createDirectory(base.resolve("lake"));
        store = Marked.open(StoreConfig.of(lake.resolve("store").toUri()));
        policy = store.importPolicy(List.of(URI.create(lake.toString()), URI.create("s3://bucket/lake")));
    }

    private Path file(String name) throws IOException {
        Files.createDirectories(base.resolve(name).getParent());
        return Files.createFile(base.resolve(name));
    }

    @Test
    void aPlaceInsideAnotherHidesNoneOfItsNeighbours() {
        ImportPolicy nested = new ImportPolicy(
                Stream.of("a/b/c", "a", "a/b", "a-2", "c/d")
                        .map(key -> URI.create("s3://bucket/" + key))
                        .toList(),
                List.of());

        assertThat(List.of("a/x", "a/b/z", "a/a", "a/", "a-2/x", "c/d/x"))
                .allMatch(key -> nested.allows("s3://bucket/" + key));
        assertThat(List.of("a-1/x", "a0/x", "b", "c/x", "c/d2", "0"))
                .noneMatch(key -> nested.allows("s3://bucket/" + key));
    }

    @Test
    void givesAFileOneSpelling() throws IOException {
        Path file = file("lake/a b+c.parquet");
        Path link = Files.createSymbolicLink(base.resolve("alias"), lake);
        List<String> spellings = List.of(
                file.toString(),
                file.toUri().toString(),
                "file:" + file,
                "file://localhost" + file,
                "file://" + lake + "//./%61%20b%2Bc.parquet",
                link + "/a b+c.parquet");
        assertThat(spellings).map(policy::check).containsOnly(file.toUri().toString());
        Files.delete(file);
        assertThat(spellings).map(policy::check).containsOnly(file.toUri().toString());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "other/a",
                "lake2/a",
                "lake/../other/a",
                "lake/%2e%2e/other/a",
                "lake/..%2Fother/a",
                "lake/out/a",
                "lake/out/absent",
                "lake/link",
                "lake/dangling",
                "lake/a%00",
                "lake/a%zz",
                "lake/store/tables/t/a",
                "lake/store/%6cog/1",
                "lake/store/layout/descriptor",
                "lake/inward",
                "lake/store/catalog"
            })
    void refusesFilesOutsideTheAllowedPlaces(String name) throws IOException {
        Files.createSymbolicLink(lake.resolve("link"), file("other/a"));
        Files.createSymbolicLink(lake.resolve("out"), base.resolve("other"));
        Files.createSymbolicLink(lake.resolve("dangling"), base.resolve("other/absent"));
        Files.createSymbolicLink(lake.resolve("inward"), file("lake/store/tables/t/a"));
        assertFails(ErrorCode.INVALID, name, () -> policy.check("file://" + base + "/" + name));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://bucket/lake2/a",
                "s3://bucket2/lake/a",
                "s3://bucket/lake/../a",
                "s3://bucket/lake//a",
                "s3://bucket/lake/./a",
                "s3://bucket/lake/a?endpoint=http://host.invalid",
                "s3://user@bucket/lake/a",
                "s3://bucket/%6cake/a",
                "http://host.invalid/a",
                "file://host.invalid/a",
                "lake/a",
                "tables/t/a",
                ""
            })
    void refusesOtherAddresses(String uri) {
        assertFails(ErrorCode.INVALID, uri, () -> policy.check(uri));
    }

    @ParameterizedTest
    @ValueSource(strings = {"?sse=AES256", "?sse=aws:kms&kms-key=k", "?kms-key=k"})
    void refusesTheOptionsThatItWouldNotObey(String options) {
        String uri = "s3://bucket/lake/a" + options;
        assertFails(ErrorCode.INVALID, "leave out sse", () -> policy.check(uri));
        assertFails(ErrorCode.INVALID, "leave out sse", () -> policy.checkForBackup(uri));
        assertFails(
                ErrorCode.INVALID,
                "leave out sse",
                () -> policy.forSources(any -> true).check(uri));
    }

    @Test
    void takesS3KeysLetterForLetter() {
        for (String key : List.of("s3://bucket/lake/depot=?/a?b=c", "s3://bucket/lake/depot=a\\b/c")) {
            assertThat(policy.check(key)).isEqualTo(key);
        }
        assertFails(ErrorCode.INVALID, "'..'", () -> policy.check("s3://bucket/lake/..\\other/a"));
        assertThat(policy.check("s3://bucket/lake/t=1%3A2/a b")).isEqualTo("s3://bucket/lake/t=1%3A2/a b");
    }

    @Test
    void allowsNothingByDefault() {
        assertFails(
                ErrorCode.INVALID,
                "--allow",
                () -> store.importPolicy(List.of()).check(lake + "/a"));
    }

    @Test
    void expandsAFolderToItsDataFiles() throws IOException {
        String first = file("lake/_t/day=1/a").toUri().toString();
        String second = file("lake/_t/day=2/b").toUri().toString();
        file("lake/_t/_SUCCESS");
        file("lake/_t/_temporary/c");
        file("lake/_t/day=1/.a.crc");
        assertThat(policy.expand(store, lake + "/_t")).containsExactly(first, second);
        assertThat(policy.expand(store, first)).containsExactly(first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.parquet.tmp.1234", "b.parquet_.gstmp", "b.parquet.8Fa2c9D1", "b.bak", "b.1234"})
    void refusesParquetUnderAnotherEnding(String name) throws IOException {
        parquet("lake/t/a");
        parquet("lake/t/" + name);
        assertFails(ErrorCode.INVALID, name, () -> policy.expand(store, lake + "/t"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"000000_0", "b.PARQUET", "b.0.parq", "b.snappy.parquet", "b.parquet.gzip", "part-0-4f.c000"})
    void takesTheNamesThatWritersGive(String name) throws IOException {
        String file = parquet("lake/t/v1.2/" + name);
        assertThat(policy.expand(store, lake + "/t")).containsExactly(file);
    }

    @Test
    void takesPartitionsWhoseColumnStartsWithAnUnderscoreOrADot() throws IOException {
        List<String> files = List.of(parquet("lake/t/.n=1/a"), parquet("lake/t/_batch=2/b"), parquet("lake/t/old/c"));
        for (String name : List.of(
                "_tmp_123/a",
                ".staging-4f0c-11/a",
                "_temporary/0/_batch=3/a",
                ".spark-staging-1/a",
                "_common_metadata",
                "old/.part-0.inprogress.1")) {
            parquet("lake/t/" + name);
        }
        file("lake/t/_batch=2/_started_17");
        file("lake/t/_batch=2_$folder$");
        assertThat(policy.expand(store, lake + "/t")).isEqualTo(files);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "_b.parquet",
                ".b",
                "_old/000000_0",
                "day=1/_x=1.parquet",
                "_spark_metadata/0",
                "_temp_readings/a",
                ".staging_area/a"
            })
    void namesWhatItWouldPassOver(String name) throws IOException {
        parquet("lake/t/a");
        parquet("lake/t/" + name);
        assertFails(ErrorCode.INVALID, name.split("/")[0], () -> policy.expand(store, lake + "/t"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b.parquet._COPYING_",
                "000001_0._COPYING_",
                "day=1.parquet.crdownload",
                "b.parquet.tmp",
                "b.parquet.4f0c11aa.partial",
                "b.parquet.part"
            })
    void leavesAFileUntilItHasItsFinalName(String name) throws IOException {
        List<String> files = List.of(parquet("lake/t/000000_0"), parquet("lake/t/a.parquet.tmp/a.tmp.parquet"));
        String unfinished = parquet("lake/t/" + name);
        assertThat(policy.expand(store, lake + "/t")).isEqualTo(files);
        assertThat(policy.expand(store, unfinished)).containsExactly(unfinished);
    }

    @Test
    void namesAFileThatMayBeUnfinished() throws IOException {
        parquet("lake/t/a");
        parquet("lake/t/events.17.tmp");
        assertFails(ErrorCode.INVALID, "events.17.tmp", () -> policy.expand(store, lake + "/t"));
    }

    @ParameterizedTest
    @ValueSource(strings = {".day=1.bak", "_day=1", ".old=1"})
    void namesAHiddenCopyOfAPartition(String name) throws IOException {
        parquet("lake/t/day=1/a");
        parquet("lake/t/" + name + "/a");
        assertFails(ErrorCode.INVALID, name, () -> policy.expand(store, lake + "/t"));
    }

    @ParameterizedTest
    @CsvSource({
        "t/day=1/hour=2, t/_delta_log/0.json, _delta_log",
        "t/day=1, t/.hoodie/hoodie.properties, .hoodie",
        "t/day=1, t/_spark_metadata/0, _spark_metadata",
        "t/2027/01, t/2027/01/.hoodie_partition_metadata, .hoodie",
        "t/data, t/metadata/snap-2-1-b.avro, Iceberg",
        "t/data/day=1, t/metadata/snap-2-1-b.avro, Iceberg",
        "t/data/0000/1101/0010/00111010, t/metadata/snap-2-1-b.avro, Iceberg",
        "t/data/5f3c09ab/day=1, t/metadata/snap-2-1-b.avro, Iceberg",
        "t/day=1, t/metadata/snap-2-1-b.avro, Iceberg"
    })
    void refusesAPartOfATableWhoseLogDecidesWhatIsLive(String part, String log, String cause) throws IOException {
        String data = parquet("lake/" + part + "/a");
        // A single snapshot, as an export has, has removed no file.
        file("lake/t/metadata/snap-1-1-a.avro");
        assertThat(policy.expand(store, lake + "/" + part)).containsExactly(data);

        file("lake/" + log);
        assertFails(ErrorCode.INVALID, cause, () -> policy.expand(store, lake + "/" + part));
        assertThat(policy.expand(store, data)).containsExactly(data);
        String beside = parquet("lake/t/copies/day=1/a");
        assertThat(policy.expand(store, lake + "/t/copies/day=1")).containsExactly(beside);
    }

    @Test
    void hadoopsChecksumsHideNoHistory() throws IOException {
        parquet("lake/t/data/a");
        for (int commit = 0; commit < 120; commit++) {
            file("lake/t/metadata/.snap-" + commit + "-1-a.avro.crc");
            file("lake/t/metadata/snap-" + commit + "-1-a.avro");
        }
        assertFails(ErrorCode.INVALID, "Iceberg", () -> policy.expand(store, lake + "/t/data"));
    }

    @Test
    void oneSnapshotWithTwoManifestsMayHaveDeletes() throws IOException {
        parquet("lake/t/data/a");
        file("lake/t/metadata/snap-1-1-a.avro");
        file("lake/t/metadata/3f2b8c1e-5d4a-4b6f-9e7d-1a2b3c4d5e6f-m0.avro");
        file("lake/t/metadata/4f2b8c1e-5d4a-4b6f-9e7d-1a2b3c4d5e6f-m0.avro");
        assertFails(ErrorCode.INVALID, "Iceberg", () -> policy.expand(store, lake + "/t/data"));
    }

    @Test
    void anotherProgramsMetadataIsNoLog() throws IOException {
        String data = parquet("lake/t/data/a");
        for (int day = 0; day < 120; day++) {
            file("lake/t/metadata/" + day + ".metadata.json");
        }
        assertThat(policy.expand(store, lake + "/t/data")).containsExactly(data);
        Files.createSymbolicLink(lake.resolve("t/metadata/latest"), lake.resolve("gone"));
        assertThat(policy.expand(store, lake + "/t/data")).containsExactly(data);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t/data/", "t/day=1/"})
    void credentialsNeedListOnlyTheImportedFolder(String part) throws IOException {
        String data = parquet("lake/" + part + "a");
        String folder = lake.toUri() + part;
        ObjectStore narrow = new ForwardingStore(store) {
            @Override
            public List<ObjectInfo> list(String listed, int limit) {
                if (!listed.startsWith(folder)) {
                    throw new StoreFault(
                            StoreFault.Kind.DENIED, null, "Access to " + listed + " is denied", new IOException());
                }
                return super.list(listed, limit);
            }
        };
        assertThat(policy.expand(narrow, folder)).containsExactly(data);
    }

    @Test
    void aPlainFileCalledMetadataIsNoLog() throws IOException {
        file("lake/t/metadata");
        String data = parquet("lake/t/data/a");
        assertThat(policy.expand(store, lake + "/t/data")).containsExactly(data);
    }

    @Test
    void refusesLinksThatWouldLoseRowsOrValues() throws IOException {
        Files.createSymbolicLink(file("lake/t/a").resolveSibling("b"), lake.resolve("gone"));
        assertFails(ErrorCode.INVALID, "link to nothing", () -> policy.expand(store, lake + "/t"));
        Files.createSymbolicLink(file("lake/u/day=1/a").resolveSibling("b"), file("lake/blobs/b"));
        assertFails(ErrorCode.INVALID, "other name=value folders", () -> policy.expand(store, lake + "/u"));
    }

    @Test
    void understandsHadoopsNamesForS3() {
        assertThat(policy.check("s3a://bucket/lake/a")).isEqualTo("s3://bucket/lake/a");
        assertThat(StoreConfig.address("s3n://bucket/lake")).hasToString("s3://bucket/lake/");
        assertFails(ErrorCode.INVALID, "scheme is not supported", () -> policy.check("gs://bucket/lake/a"));
    }

    private String parquet(String name) throws IOException {
        return Files.writeString(file(name), "PAR1 rows PAR1").toUri().toString();
    }

    @Test
    void refusesAFolderThatLeadsElsewhere() throws IOException {
        Files.createSymbolicLink(file("lake/t/a").resolveSibling("b"), file("other/a"));
        assertFails(ErrorCode.INVALID, "not inside", () -> policy.expand(store, lake + "/t"));
        Files.createSymbolicLink(file("lake/u/a").resolveSibling("b"), base.resolve("other"));
        assertFails(ErrorCode.INVALID, "link to a folder", () -> policy.expand(store, lake + "/u"));
    }

    @Test
    void aFollowedFileKeepsADoubledSlashButGainsNothingByIt() {
        ImportPolicy sources = new ImportPolicy(
                        List.of(URI.create("s3://own/"), URI.create("s3://b/lake/")),
                        List.of(URI.create("s3://own/tables/")))
                .forSources(location -> false);
        assertThat(sources.check("s3a://b/lake//a")).isEqualTo("s3://b/lake//a");
        assertThat(sources.allows("s3://own//lake/a")).isTrue();
        for (String refused : List.of("s3://b//lake/a", "s3://own//tables/a", "s3://b/lake//../a")) {
            assertThatThrownBy(() -> sources.check(refused)).isInstanceOf(TidemarkException.class);
        }
    }
}
