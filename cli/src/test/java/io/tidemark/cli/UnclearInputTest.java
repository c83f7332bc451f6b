package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.cli.common.ExitCode;
import io.tidemark.client.TableWriter;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.state.HeaderNote;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that could mean two things is refused on every route, until someone says which. */
class UnclearInputTest {
    private static final String PARQUET = "application/vnd.apache.parquet";
    private static final String JSON_LINES = "application/x-ndjson";

    @TempDir
    static Path folder;

    private static Site site;
    private static Shell shell;
    private static int scratchTables;

    @BeforeAll
    static void start() throws IOException {
        String url;
        try (Site first = Site.idle(folder)) {
            url = first.url();
            first.shell.ok("table create earlier id:long postcode:string status:string --key id");
            first.shell.ok("table create source id:long account:long");
            first.shell.ok("write source - --format csv", "id,account\n7,7\n");
            Path file =
                    Files.createDirectories(first.lake.resolve("old/depot=LHR")).resolve("a.parquet");
            first.shell.ok("scan source -o " + file);
            first.shell.ok("import earlier_import " + file + " --key id");
            first.shell.ok("import forgotten_import " + file + " --key id");
        }
        removeNotesOf("earlier", url);
        removeNotesOf("forgotten_import", url);
        removeNotesOf("earlier_import", url);
        site = Site.idle(folder);
        shell = site.shell;
    }

    /** No request can, and release 0.4.0 kept none. */
    private static void removeNotesOf(String table, String ownUrl) {
        try (SystemScheduler scheduler = new SystemScheduler();
                FolderStore store = new FolderStore(folder.resolve("store"));
                Server server = new Server(
                        new NodeContext(
                                scheduler,
                                store,
                                new ReadCache(scheduler, 1 << 20),
                                (url, _, _) -> {
                                    throw ErrorCode.UNAVAILABLE.error(url + " has stopped");
                                },
                                new SimpleMeterRegistry(),
                                Settings.DEFAULT),
                        ownUrl,
                        new ImportPolicy(List.of(), List.of()))) {
            server.start();
            List<String> notes = List.of(
                    HeaderNote.EXPECTED_COLUMNS.name(),
                    HeaderNote.GUESSED_COLUMNS.name(),
                    HeaderNote.PASSED_LEVELS.name());
            server.execute(table, new AlterTable(new TableAltered(null, Map.of(), notes)));
        }
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    @Test
    void aPaddedNumberDoesNotFitAGuessedType() throws Exception {
        shell.save("ann.csv", "account,month,name\n7,1,Ann\n");
        shell.save("bob.csv", "account,month,name\n007,01,Bob\n");
        shell.save("bob.jsonl", "{\"account\": \"+7\", \"month\": 1, \"name\": \"Bob\"}");
        shell.ok("table create guessed --from ann.csv --key account");
        shell.ok("write guessed ann.csv");
        shell.ok("index create guessed account");
        save("guessed/account=007/a", "month:long name:string", "{\"name\": \"Bob\"}");
        for (String command : List.of(
                "write guessed bob.csv",
                "write guessed bob.jsonl",
                "delete guessed --key 007",
                "lookup guessed account 007",
                "import guessed lake/guessed")) {
            shell.fails(ExitCode.INVALID, command, "--declare account");
        }
        assertThat(upload("guessed", "text/csv", "bob.csv")).contains("007", "--declare account");
        assertThat(shell.rows("scan guessed")).containsExactly("7,1,Ann");

        shell.ok("table input guessed --declare account");
        shell.ok("table create declared --from ann.csv account:long --key account");
        for (String table : List.of("guessed", "declared")) {
            shell.ok("write " + table + " bob.csv");
            assertThat(shell.rows("scan " + table)).containsExactly("7,1,Bob");
        }
    }

    @Test
    void aTypeThatFoldersGaveIsAGuessToo() throws IOException {
        save("branches/branch=7/a", "id:long", "{\"id\": 1}");
        shell.ok("import branches lake/branches");
        shell.save("branch.csv", "id,branch\n2,007\n");
        shell.fails(ExitCode.INVALID, "write branches branch.csv", "--declare branch");
        shell.ok("table input branches --declare branch");
        shell.ok("write branches branch.csv");
    }

    @Test
    void aFileOfSomeColumnsDoesNotWipeTheOthers() throws Exception {
        shell.ok("table create parcels id:long postcode:string status:string --key id");
        shell.ok("write parcels - --format csv", "id,postcode,status\n1,SW1,sent\n");
        shell.save("some.csv", "id,status\n1,delivered\n");
        shell.save("some.jsonl", "{\"id\": 1, \"status\": \"delivered\"}");
        save("some", "id:long postcode:string", "{\"id\": 1, \"postcode\": \"N1\"}");
        shell.fails(ExitCode.INVALID, "write parcels some.csv", "[postcode]", "--missing-columns null");
        shell.fails(ExitCode.INVALID, "write parcels some.jsonl", "[postcode]");
        shell.fails(ExitCode.INVALID, "write parcels lake/some.parquet", "[status]");
        shell.fails(ExitCode.INVALID, "import parcels lake/some.parquet", "[status]");
        assertThat(upload("parcels", "text/csv", "some.csv")).contains("[postcode]");
        assertThat(upload("parcels", PARQUET, "lake/some.parquet")).contains("[status]");
        assertThatThrownBy(() -> commitFile("parcels", "some.parquet")).hasMessageContaining("[status]");
        shell.ok("table input parcels --missing-columns refuse");
        assertThat(upload("parcels", "application/x-ndjson", "some.jsonl")).contains("[postcode]");
        assertThat(shell.rows("scan parcels")).containsExactly("1,SW1,sent");

        shell.ok("write parcels some.csv --missing-columns null");
        assertThat(shell.rows("scan parcels")).containsExactly("1,,delivered");
        shell.ok("table input parcels --missing-columns null");
        shell.ok("import parcels lake/some.parquet");
        assertThat(shell.rows("scan parcels")).containsExactly("1,N1,");
    }

    @Test
    void aProgramMayLeaveOutOnlyWhatTheTableKeepsInPaths() throws Exception {
        Path file = save("days/day=1/a", "id:long status:string", "{\"id\": 1, \"status\": \"sent\"}");
        save("bare", "id:long", "{\"id\": 1}");
        shell.ok("import days lake/days --key id");
        assertThat(upload("days", PARQUET, "lake/bare.parquet")).contains("[status]");
        assertThatThrownBy(() -> write("days", PARQUET, file.toString())).hasMessageContaining("[day]");
        save("next", "id:long status:string", "{\"id\": 2, \"status\": \"sent\"}");
        assertThat(upload("days", PARQUET, "lake/next.parquet")).contains("\"part\"");
        shell.ok("table input days --missing-columns refuse");
        assertThat(upload("days", PARQUET, "lake/next.parquet")).contains("[day]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"scanned", "hash", "sorted"})
    void sparseJsonIsRefusedOnlyIfItWouldWipeAValue(String table) throws Exception {
        shell.ok("table create " + table + " id:long leg:int postcode:string status:string --key id,leg");
        shell.ok("write " + table + " - --format csv", "id,leg,postcode,status\n1,0,SW1,sent\n2,0,,sent\n");
        if (!table.equals("scanned")) {
            shell.ok("index create " + table + " leg,id --layout " + table);
        }
        shell.save("wiping.jsonl", "{\"id\": 1, \"leg\": 0, \"status\": \"lost\"}");
        shell.save("sparse.jsonl", "{\"id\": 2, \"leg\": 0, \"status\": \"lost\"} {\"id\": 0, \"leg\": 1}");
        assertThatThrownBy(() -> write(table, JSON_LINES, "wiping.jsonl"))
                .hasMessageContainingAll("[postcode]", "missing-columns=null");
        write(table, JSON_LINES, "sparse.jsonl");
        write(table, JSON_LINES + "; missing-columns=null", "wiping.jsonl");
        shell.ok("write " + table + " - --format csv", "id,leg,postcode,status\n1,0,SW1,sent\n");
        shell.ok("table input " + table + " --missing-columns null");
        write(table, JSON_LINES, "wiping.jsonl");
    }

    @Test
    void aTableOfAnEarlierReleaseLosesNoValueAndNoRow() throws Exception {
        shell.save("whole.csv", "id,postcode,status\n7,SW1,sent\n");
        shell.save("padded.csv", "id,postcode,status\n007,N1,lost\n");
        shell.save("first.csv", "id,postcode\n7,N1\n");
        save("first", "id:long postcode:string", "{\"id\": 7, \"postcode\": \"N1\"}");
        shell.ok("write earlier whole.csv");
        assertThat(upload("earlier", "text/csv", "padded.csv")).contains("007", "--declare id");
        shell.fails(ExitCode.INVALID, "write earlier first.csv", "[status]");
        shell.fails(ExitCode.INVALID, "import earlier lake/first.parquet", "[status]");
        assertThatThrownBy(() -> write("earlier", "text/csv", "first.csv")).hasMessageContaining("[status]");
        assertThatThrownBy(() -> write("earlier", PARQUET, "lake/first.parquet"))
                .hasMessageContaining("[status]");
        assertThatThrownBy(() -> commitFile("earlier", "first.parquet")).hasMessageContaining("[status]");
        shell.ok("write earlier - --format csv", "id,postcode\n8,N1\n");

        shell.ok("table add-column earlier depot:string");
        shell.ok("write earlier - --format csv", "id,postcode,status,depot\n7,SW1,sent,LHR\n");
        shell.fails(ExitCode.INVALID, "write earlier whole.csv", "[depot]");
        shell.fails(ExitCode.INVALID, "write earlier first.csv", "[status, depot]");
        assertThat(shell.rows("scan earlier")).containsExactly("7,SW1,sent,LHR", "8,N1,,");
    }

    @Test
    void aCommandThatLoadedAnEmptyTableCanBeRepeated() {
        shell.ok("table create again id:long status:string --key id");
        shell.ok("write again - --format csv --request-id load", "id\n1\n");
        assertThat(shell.ok("write again - --format csv --request-id load", "id\n1\n")
                        .out())
                .startsWith("Nothing changed");
        assertThat(shell.run("write again - --format csv --request-id other", "id\n1\n")
                        .err())
                .contains("[status]");
    }

    @Test
    void aLongIdIsNotRoundedInAGuessedDouble() throws IOException {
        shell.save("refs.csv", "ref\n1.5\n");
        shell.ok("table create refs --from refs.csv");
        shell.save("refs.csv", "ref\n10000000000000000\n12345678901234567891\n");
        shell.fails(ExitCode.INVALID, "write refs refs.csv", "line 3", "--declare ref");
    }

    @Test
    void timesThatAreAllNullDoNotDecideTheZone() throws IOException {
        save("late/a", "id:long at:timestamp", "{\"id\": 1}");
        save("late/b", "id:long at:timestamptz", "{\"id\": 2, \"at\": \"2027-07-01T09:00:00+01:00\"}");
        shell.ok("import late lake/late");
        assertThat(shell.rows("scan late")).containsExactly("1,", "2,2027-07-01T08:00:00Z");
    }

    @Test
    void aRunningWriterSurvivesAnAddedColumn() throws Exception {
        shell.ok("table create growing id:long status:string --key id");
        TableWriter writer = site.client.table("growing").writer();
        shell.save("two.csv", "id,status\n1,sent\n");
        save("two", "id:long status:string", "{\"id\": 2}");
        shell.ok("write growing two.csv");
        shell.ok("table add-column growing depot:string");
        shell.ok("write growing two.csv");
        shell.ok("import growing lake/two.parquet");
        assertThat(upload("growing", "text/csv", "two.csv")).contains("\"part\"");
        assertThat(upload("growing", PARQUET, "lake/two.parquet")).contains("\"part\"");
        save("again", "id:long status:string", "{\"id\": 2}");
        commitFile("growing", "again.parquet");
        writer.write("third", List.<Object[]>of(new Object[] {3L, "lost"})).instantOrThrow();
        assertThat(shell.rows("scan growing")).containsExactly("1,sent,", "2,,", "3,lost,");
    }

    @Test
    void localTimesDoNotMixWithZonedOnesUnlessTheColumnIsDeclared() throws Exception {
        save("zones/a", "at:timestamp legs:list<struct<at:timestamptz>>", "{\"at\": \"2027-07-01T09:00:00\"}");
        save("zones/b", "at:timestamptz", "{\"at\": \"2027-07-01T09:00:00+01:00\"}");
        save("inner", "legs:list<struct<at:timestamp>>", "{\"legs\": [{\"at\": \"2027-07-01T09:00:00\"}]}");
        shell.fails(ExitCode.INVALID, "import zones lake/zones", "'at'", "zone", "timestamptz");
        shell.ok("import zones lake/zones/a.parquet");
        shell.fails(ExitCode.INVALID, "import zones lake/zones", "--declare at");
        shell.fails(ExitCode.INVALID, "write zones lake/inner.parquet", "--declare legs");
        assertThat(upload("zones", PARQUET, "lake/zones/b.parquet")).contains("--declare at");

        shell.ok("table create utc at:timestamptz legs:list<struct<at:timestamptz>>");
        shell.ok("import utc lake/zones");
        assertThat(shell.rows("scan utc --columns at")).containsExactly("2027-07-01T08:00:00Z", "2027-07-01T09:00:00Z");
    }

    @Test
    void durationsKeepToOneUnitAfterAPlainNumberOrATimeOfDay() throws IOException {
        copy("durations-ms.parquet");
        copy("durations-ns.parquet");
        copy("took-time-of-day.parquet");
        shell.ok("table create plain id:long took:long");
        shell.ok("write plain - --format csv", "id,took\n0,0\n");
        shell.ok("import plain lake/durations-ms.parquet");
        shell.fails(ExitCode.INVALID, "import plain lake/durations-ns.parquet", "nanoseconds", "milliseconds");
        shell.fails(ExitCode.INVALID, "write plain lake/took-time-of-day.parquet", "times of day", "milliseconds");
        shell.ok("import times lake/took-time-of-day.parquet");
        shell.fails(ExitCode.INVALID, "import times lake/durations-ns.parquet", "nanoseconds", "microseconds");
    }

    @Test
    void secondsOfFastparquetAreNotTakenForItsMicroseconds() throws IOException {
        copy("durations-fastparquet.parquet");
        copy("durations-fastparquet-s.parquet");
        shell.ok("import coarse lake/durations-fastparquet-s.parquet");
        shell.fails(ExitCode.INVALID, "import coarse lake/durations-fastparquet.parquet", "microseconds", "in seconds");
    }

    @Test
    void emptyListsAndNullsFitAnyNestedType() throws IOException {
        Path typed = save(
                "nested/b",
                "id:long legs:list<struct<km:int>> home:struct<town:string>",
                "{\"id\": 3, \"legs\": [{\"km\": 5}]}");
        copy("empty-lists.parquet");
        Files.copy(site.lake.resolve("empty-lists.parquet"), typed.resolveSibling("a.parquet"));
        shell.ok("import nested lake/nested");
        shell.ok("write nested lake/empty-lists.parquet");
        shell.ok("compact nested --purge");
        assertThat(shell.rows("scan nested"))
                .containsExactly("1,[],", "1,[],", "2,,", "2,,", "3,\"[{\"\"km\"\":5}]\",");
    }

    @Test
    void aNewLevelOfFoldersIsRefusedAlsoAfterACompaction() throws IOException {
        save("site=1/levels/env=prod/day=1/a", "id:long", "{\"id\": 1}");
        save("site=1/levels/env=prod/day=2/a", "id:long", "{\"id\": 2}");
        shell.ok("import levels lake/site=1/levels/env=prod");
        shell.ok("compact levels");
        shell.ok("clean levels --retain 0s");
        for (String levels :
                List.of("day=3/depot=LHR", "depot=LHR/day=3", "day=__HIVE_DEFAULT_PARTITION__/depot=LHR")) {
            Path file = save("site=1/levels/env=prod/" + levels + "/a", "id:long", "{\"id\": 3}");
            shell.fails(ExitCode.INVALID, "import levels " + file, "unknown column 'depot'");
        }
        shell.ok("import levels " + save("site=2/levels/env=prod/day=4/a", "id:long", "{\"id\": 4}"));
    }

    @Test
    void aFileThatTrinoWroteAwayFromItsMetadataIsNotImported() throws IOException {
        save("trino/20270108_120000_00042_ab3de-0f8fad5b-d9cb-469f-a165-70867728950e", "id:long", "{\"id\": 1}");
        shell.fails(ExitCode.INVALID, "import trino lake/trino", "write.data.path");
    }

    @Test
    void aDeletionTakesFromJsonOnlyWhatIsSurelyAValue() throws IOException {
        shell.ok("table create areas zip:string n:long");
        shell.ok("write areas - --format csv", "zip,n\n00501,2\n10001,9007199254740993\nx,9007199254740992\n");
        for (String rows : List.of("[[1001, 2], [1002, 3]]", "[[1001, 2]]", "[1001, 2]\n[1002, 3]")) {
            shell.save("values.json", rows);
            shell.fails(ExitCode.INVALID, "delete areas --column n --values-from values.json", "2 values");
        }
        shell.save("values.json", "{\"zip\": 501}");
        shell.fails(ExitCode.INVALID, "delete areas --column zip --values-from values.json", "501");

        shell.save("values.json", "[[9007199254740993], [7]]");
        shell.ok("delete areas --column n --values-from values.json");
        assertThat(shell.rows("scan areas")).containsExactlyInAnyOrder("00501,2", "x,9007199254740992");
    }

    @Test
    void aTableHasItsGuessesFromItsFirstInstant() throws IOException {
        shell.save("once.csv", "id,name\n007,bond\n");
        List<Map<String, String>> columns =
                List.of(Map.of("name", "id", "type", "long"), Map.of("name", "name", "type", "string"));

        site.client.post("/v1/tables", Map.of("name", "once", "columns", columns, "guessed", List.of("id")));

        shell.fails(ExitCode.INVALID, "write once once.csv", "007");
    }

    @Test
    void valuesToLookUpAreReadFromCsvAsPeopleSaveIt() throws IOException {
        shell.ok("table create stops town:string seq:long");
        shell.ok("write stops - --format csv", "town,seq\nLeeds,1\nLeeds,2\n+44,1\n");
        shell.ok("index create stops town,seq --name both");
        for (String csv :
                List.of("town;seq\nLeeds;1\n", "Seq\tnote\tTown\r\n1\tx\tLeeds\r\n", "town, seq\nLeeds, 1\n")) {
            shell.save("values.csv", csv);
            assertThat(shell.rows("lookup stops both --values-from values.csv")).containsExactly("Leeds,1");
        }
        shell.save("values.csv", "Leeds;1\n");
        shell.fails(ExitCode.INVALID, "lookup stops both --values-from values.csv", "town,seq");
        shell.ok("scan stops -o values.csv");
        shell.fails(ExitCode.INVALID, "lookup stops both --values-from values.csv", "--guarded-text");
        assertThat(shell.rows("lookup stops both --values-from values.csv --guarded-text"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "[%s]", "{\"zip\": %s}", "[{\"zip\": [%s]}]"})
    void aPaddedNumberFitsNoGuessAtAnyDepthOrFromAnyFormat(String shape) throws Exception {
        String table = "depth" + scratchTables++;
        String padded = shape.formatted("\"00501\"");
        shell.save("plain.jsonl", "{\"v\": " + shape.formatted("501") + "}");
        shell.save("padded.jsonl", "{\"v\": " + padded + "}");
        shell.save("padded.csv", "v\n" + (shape.equals("%s") ? padded : '"' + padded.replace("\"", "\"\"") + '"'));
        shell.ok("table create " + table + " --from plain.jsonl");
        shell.ok("write " + table + " plain.jsonl");
        shell.ok("scan " + table + " -o lake/" + table + ".parquet");
        shell.ok("import " + table + "_imported lake/" + table + ".parquet");
        shell.ok("table create " + table + "_typed --from lake/" + table + ".parquet");

        for (String name : List.of(table, table + "_imported", table + "_typed")) {
            shell.fails(ExitCode.INVALID, "write " + name + " padded.jsonl", "--declare v");
            shell.fails(ExitCode.INVALID, "write " + name + " padded.csv", "--declare v");
            assertThat(upload(name, JSON_LINES, "padded.jsonl")).contains("--declare v");
            assertThat(upload(name, "text/csv", "padded.csv")).contains("--declare v");
        }
        if (shape.startsWith("{")) {
            shell.fails(ExitCode.INVALID, "delete " + table + " --column v.zip 0501", "--declare v");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            range-index    | id:long status:string     | index=True
            repeated-key   | m:map<string,long>        | one key twice
            repeated-bytes | m:list<map<binary,long>>  | one key twice
            missing-time   | at:timestamp              | has_nulls=True
            missing-span   | took:long                 | has_nulls=True
            """)
    void aFileThatWouldLoseAValueIsRefusedAtEveryEntrance(String name, String columns, String advice) throws Exception {
        String table = name.replace('-', '_');
        String file = "lake/" + name + ".parquet";
        copy(name + ".parquet");
        shell.fails(ExitCode.INVALID, "import " + table + " " + file, advice);
        shell.ok("table create " + table + " " + columns);
        shell.fails(ExitCode.INVALID, "import " + table + " " + file, advice);
        shell.fails(ExitCode.INVALID, "write " + table + " " + file, advice);
        assertThat(upload(table, PARQUET, file)).contains(advice);
        assertThatThrownBy(() -> commitFile(table, name + ".parquet")).hasMessageContaining(advice);
    }

    @ParameterizedTest
    @CsvSource({"took-spark,microseconds", "took-periods,period[M]", "took-polars-sparse,microseconds"})
    void eachWritersUnitIsKnown(String name, String unit) throws IOException {
        String table = name.replace('-', '_');
        copy(name + ".parquet");
        shell.ok("table create " + table + " took:long");
        site.client.post("/v1/tables/" + table + "/durations", Map.of("units", Map.of("took", "seconds")));
        shell.fails(ExitCode.INVALID, "import " + table + " lake/" + name + ".parquet", unit);
        shell.fails(ExitCode.INVALID, "write " + table + " lake/" + name + ".parquet", unit);
    }

    @Test
    void timestampsBecomeNumbersOnlyInADeclaredColumn() throws IOException {
        Path numbers = save("epochs/a", "at:long", "{\"at\": 1}");
        copy("at-int96.parquet");
        Files.copy(site.lake.resolve("at-int96.parquet"), numbers.resolveSibling("b.parquet"));
        shell.fails(ExitCode.INVALID, "import epochs lake/epochs", "plain numbers");
        shell.ok("import epochs " + numbers);
        shell.fails(ExitCode.INVALID, "import epochs lake/epochs", "--declare at");
        shell.ok("table input epochs --declare at");
        shell.ok("import epochs lake/epochs");
    }

    @Test
    void aWrittenFileLosesNoValueOfItsPath() throws IOException {
        Path file = save("written/depot=MAN/a", "id:long", "{\"id\": 1}");
        shell.ok("table create written id:long depot:string");
        shell.ok("write written " + file);
        shell.fails(
                ExitCode.INVALID,
                "write written " + Files.writeString(file.resolveSibling("b.csv"), "id\n2\n"),
                "'depot'");
        assertThat(shell.rows("scan written")).containsExactly("1,MAN");
    }

    @Test
    void partitionsThatAreImportedOneByOneDoNotLoseTheirColumn() throws IOException {
        for (String file : List.of("depot=LHR/a", "depot=LHR/b")) {
            shell.ok("import singly "
                    + save("singly/" + file, "id:long", "{\"id\": 1}").getParent());
        }
        save("singly/depot=MAN/a", "id:long", "{\"id\": 2}");
        shell.fails(ExitCode.INVALID, "import singly lake/singly/depot=MAN", "another 'depot'");
    }

    @Test
    void theLastFileIsNeitherChosenAsTextNorByChance() throws IOException {
        for (int hour : List.of(9, 10)) {
            save("ordered/part." + hour, "id:long step:long", "{\"id\": 1, \"step\": " + hour + "}");
            save("random/" + new UUID(hour, hour), "id:long step:long", "{\"id\": 1, \"step\": 0}");
        }
        shell.ok("import ordered lake/ordered --key id --upsert");
        shell.fails(ExitCode.INVALID, "import ordered lake/random", "which is later");
        assertThat(shell.rows("scan ordered")).containsExactly("1,10");
        shell.ok("import ordered lake/random --upsert");

        save("hex/0099", "id:long step:long", "{\"id\": 1, \"step\": 153}");
        save("hex/009A", "id:long step:long", "{\"id\": 1, \"step\": 154}");
        shell.ok("import ordered lake/hex");
        assertThat(shell.rows("scan ordered")).containsExactly("1,154");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRewrittenFileIsNotCalledTaken(boolean forgotten) throws IOException {
        String table = "rewritten_" + forgotten;
        Path file = save(table + "/a", "id:long", "{\"id\": 1}");
        save(table + "/b", "id:long", "{\"id\": 2}");
        String command = "import " + table + " lake/" + table;
        shell.ok(command);
        if (forgotten) {
            shell.ok("compact " + table);
            shell.ok("clean " + table + " --retain 0s");
        }
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        assertThat(shell.ok(command).out()).startsWith("No new files");
        Files.delete(file);
        save(table + "/a", "id:long", "{\"id\": 3}");
        shell.fails(ExitCode.INVALID, command, "a.parquet", "has been rewritten");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatWasGivenUpAndIsBackIsNotCalledTaken(boolean spoilt) throws IOException {
        String table = "back_" + spoilt;
        Path file = save(table + "/a", "id:long", "{\"id\": 1}");
        save(table + "/b", "id:long", "{\"id\": 2}");
        String command = "import " + table + " lake/" + table;
        shell.ok(command);
        Path sound = Files.move(file, file.resolveSibling("../" + table + ".away"));
        if (spoilt) {
            Files.write(file, new byte[100]);
        }
        shell.ok("repair " + table + " --give-up " + file.toUri());

        Files.move(sound, file, StandardCopyOption.REPLACE_EXISTING);

        shell.fails(ExitCode.INVALID, command, "a.parquet", "give it a new name");
    }

    @Test
    void aMapWhoseKeysAreNotUtf8KeepsItsEntriesInJson() throws IOException {
        copy("odd-keys.parquet");
        shell.ok("import odd lake/odd-keys.parquet");
        assertThat(site.client.get("/v1/tables/odd/rows").toString()).contains("(fe)\":41", "(ff)\":42");
    }

    @Test
    void aRewriteThatKeepsTheFooterIsNoticedByItsDigest() throws IOException {
        String rows = new Random(1)
                .longs(50_000)
                .mapToObj(id -> "{\"id\": " + id + "}")
                .collect(Collectors.joining("\n"));
        Path file = save("corrected/a", "id:long", rows);
        shell.ok("import corrected lake/corrected");
        shell.ok("repair corrected --digest");
        byte[] bytes = Files.readAllBytes(file);
        bytes[1000]++;
        Files.write(file, bytes);
        shell.fails(ExitCode.INVALID, "import corrected lake/corrected", "has been rewritten");
    }

    @ParameterizedTest
    @ValueSource(strings = {"kept", "forgotten", "linked"})
    void aRewriteThatKeepsTheFooterIsNoticedWithNoDigest(String table) throws IOException {
        Path file = save(
                table + "/a",
                "id:long",
                new Random(1)
                        .longs(50_000)
                        .mapToObj(id -> "{\"id\": " + id + "}")
                        .collect(Collectors.joining("\n")));
        save(table + "/b", "id:long", "{\"id\": 1}");
        if (table.equals("linked")) {
            Files.createSymbolicLink(file, Files.move(file, site.lake.resolve("behind-a-link.parquet")));
        }
        String command = "import " + table + " lake/" + table;
        shell.ok(command);
        if (table.equals("forgotten")) {
            shell.ok("compact " + table);
            shell.ok("clean " + table + " --retain 0s");
        }
        assertThat(shell.ok(command).out()).startsWith("No new files");
        byte[] bytes = Files.readAllBytes(file);
        bytes[1000]++;
        Files.write(file, bytes);
        shell.fails(ExitCode.INVALID, command, "rewritten");
    }

    @Test
    void anEmptyFileThatGotRowsIsNotCalledTaken() throws IOException {
        save("filled/a", "id:long", "{\"id\": 1}");
        shell.ok("table create filled id:long");
        shell.ok("scan filled -o lake/filled/b.parquet");
        shell.ok("import filled lake/filled");
        save("filled/b", "id:long", "{\"id\": 2}");
        shell.fails(ExitCode.INVALID, "import filled lake/filled", "b.parquet", "rewritten");
    }

    @ParameterizedTest
    @CsvSource({"%s.parquet,1030", "%s/part-0.parquet,2"})
    void chancePicksNoRowAmongManyFilesOrFolders(String name, int count) throws IOException {
        String table = "chance" + count;
        Path row = save(table, "id:long", "{\"id\": 1}");
        shell.ok("import " + table + " " + row + " --key id");
        for (int i = 0; i < count; i++) {
            Path file = site.lake.resolve(table).resolve(name.formatted(new UUID(i, i)));
            Files.createDirectories(file.getParent());
            Files.copy(row, file);
        }
        shell.fails(ExitCode.INVALID, "import " + table + " lake/" + table, "which is later");
    }

    @Test
    void aMisspeltColumnOfValuesWidensNoLookup() throws IOException {
        shell.ok("table create pairs id:long depot:string postcode:string");
        shell.ok("write pairs - --format csv", "id,depot,postcode\n1,LHR,A1\n2,LHR,B2\n");
        shell.ok("index create pairs depot,postcode --name place");
        for (String csv : List.of("depot,postcod\nLHR,A1\n", "zip,id,depot\nA1,1,LHR\n", "postcode\nLHR\n")) {
            shell.save("pairs.csv", csv);
            shell.fails(ExitCode.INVALID, "lookup pairs place --values-from pairs.csv", "first line");
        }
        shell.save("pairs.csv", "id,depot,\n1,LHR,\n");
        assertThat(shell.rows("lookup pairs place --values-from pairs.csv")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            double    | string       | "x"
            int       | date         | "2027-01-01"
            string    | long         | 7
            double    | list<long>   | [7]
            list<int> | list<string> | ["x"]
            """)
    void aColumnWithNoValueFitsAnyType(String blank, String type, String value) throws Exception {
        String table = "blank" + scratchTables++;
        Path file = save(table + "/a", "id:long note:" + blank, "{\"id\": 1}");
        save(table + "/b", "id:long note:" + type, "{\"id\": 2, \"note\": " + value + "}");
        shell.ok("import " + table + " lake/" + table);
        Files.copy(file, file.resolveSibling("c.parquet"));
        shell.ok("import " + table + " lake/" + table);
        shell.ok("write " + table + " " + file);
        assertThat(upload(table, PARQUET, file.toString())).contains("\"part\"");
        shell.ok("index create " + table + " " + (type.startsWith("list") ? "note[]" : "note") + " --name i");
        shell.ok("index verify " + table + " i");
        List<String> rows = shell.rows("scan " + table);
        assertThat(rows).hasSize(4).startsWith("1,", "1,", "1,").doesNotContain("2,");
        shell.ok("compact " + table + " --purge");
        assertThat(shell.rows("scan " + table)).isEqualTo(rows);
    }

    @Test
    void aColumnWithNoValueWidensNoType() throws IOException {
        save("signed/a", "v:binary", "{\"v\": \"/wE=\"}");
        save("signed/b", "v:string", "{\"v\": null}");
        shell.ok("import signed lake/signed");
        assertThat(shell.rows("scan signed")).contains("/wE=");
    }

    @Test
    void severalPlacesGiveAWholeTableOrNone() throws IOException {
        save("places/a/1", "id:long", "{\"id\": 1}");
        save("places/b", "id:string", "{\"id\": \"x\"}");
        save("places/c", "id:long note:string", "{\"id\": 2, \"note\": \"late\"}");
        shell.fails(ExitCode.INVALID, "import places lake/places/a lake/places/b.parquet", "b.parquet");
        save("places/day=5/batch/a", "id:long", "{\"id\": 5}");
        save("places/day=6/batch/a", "id:long", "{\"id\": 6}");
        shell.fails(ExitCode.INVALID, "import places lake/places/day=5 lake/places/day=6", "'day'");
        assertThat(site.client.tableNames()).doesNotContain("places");
        shell.ok("import places lake/places/a lake/places/c.parquet");
        assertThat(shell.rows("scan places")).containsExactly("1,", "2,late");
    }

    @Test
    void aScanNamesAnyNumberOfColumns() {
        List<String> names = IntStream.range(0, 400)
                .mapToObj("depot_scan_count_%04d"::formatted)
                .toList();
        shell.ok("table create broad " + String.join(":long ", names) + ":long");
        shell.ok("write broad - --format csv", names.getLast() + "\n7\n");
        assertThat(shell.rows("scan broad --limit 5 --columns " + String.join(",", names.reversed())))
                .containsExactly("7" + ",".repeat(399));
    }

    @Test
    void onlyACommitFixesAUnit() throws Exception {
        for (String unit : List.of("ms", "ns")) {
            try (InputStream bytes =
                    Objects.requireNonNull(getClass().getResourceAsStream("durations-" + unit + ".parquet"))) {
                Files.copy(bytes, folder.resolve(unit + ".parquet"));
            }
        }
        for (String route : List.of("direct", "no-direct")) {
            String table = "unit" + scratchTables++;
            String write = "write " + table + " --" + route;
            shell.ok("table create " + table + " id:long took:long");
            assertThat(upload(table, PARQUET, "ns.parquet")).contains("\"part\"");
            assertThat(shell.run(write + " ns.parquet ms.parquet", "").err()).contains("nanoseconds", "milliseconds");
            shell.ok(write + " ms.parquet");
            assertThat(upload(table, PARQUET, "ns.parquet")).contains("nanoseconds", "milliseconds");
        }
    }

    @Test
    void aWholeNumberIsNotRoundedInAGuessedFloat() throws IOException {
        shell.ok("import floats " + save("floats", "id:float", "{\"id\": 16777216}") + " --key id");
        shell.save("floats.csv", "id\n16777217\n");
        shell.fails(ExitCode.INVALID, "write floats floats.csv", "--declare id");
        shell.ok("write floats - --format csv", "id\n1073741824\n");
    }

    @Test
    void anImportOfAnEarlierReleaseIsGuardedAsANewOneIs() throws Exception {
        shell.save("account.csv", "id,account\n8,007\n");
        shell.ok("table input earlier_import --declare id");
        shell.fails(ExitCode.INVALID, "write earlier_import account.csv", "--declare account");
        assertThat(upload("earlier_import", "text/csv", "account.csv")).contains("--declare account");
        shell.ok("table input earlier_import --declare account");
        shell.ok("write earlier_import account.csv");
        save("old/depot=MAN/a", "id:long account:long", "{\"id\": 9}");
        shell.fails(ExitCode.INVALID, "import earlier_import lake/old/depot=MAN", "unknown column 'depot'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"import %s", "write %s --direct", "write %s --no-direct"})
    void nanosecondsDoNotMixWithCoarserNumbersInADeclaredColumn(String route) throws IOException {
        String name = "epoch" + scratchTables++;
        Path millis = save(name + "/millis", "at:long", "{\"at\": 1798761600000}");
        Path nanos = save(name + "/nanos", "at:long", "{\"at\": 1798761600000000000}");
        Path times = millis.resolveSibling("times.parquet");
        try (InputStream bytes = Objects.requireNonNull(getClass().getResourceAsStream("at-int96.parquet"))) {
            Files.copy(bytes, times);
        }
        for (List<Path> files : List.of(List.of(millis, times), List.of(times, millis))) {
            String table = "epoch" + scratchTables++;
            String command = route.formatted(table) + " ";
            shell.ok("table create " + table + " at:long");
            shell.fails(ExitCode.INVALID, command + files.getFirst() + " " + files.getLast(), "coarser unit");
            shell.ok(command + files.getFirst());
            shell.fails(ExitCode.INVALID, command + files.getLast(), "coarser unit");
            shell.ok(command + nanos);
        }
    }

    @Test
    void anImportOfAnEarlierReleaseStaysGuardedOnceItsFirstFileIsForgotten() throws IOException {
        shell.ok("write forgotten_import - --format csv", "id,account\n7,8\n");
        shell.ok("compact forgotten_import --purge");
        shell.ok("clean forgotten_import --retain 0s");
        shell.save("late.csv", "id,account\n8,007\n");
        shell.fails(ExitCode.INVALID, "write forgotten_import late.csv", "--declare account");
    }

    @Test
    void aGuardedHeaderNamesItsColumnWithNoApostrophe() throws Exception {
        shell.save("own.csv", "id,\"'@at\"\n1,x\n2,y\n");
        shell.ok("table create manual --from own.csv --guarded-text --key id");
        shell.ok("write manual own.csv --guarded-text");
        assertThat(shell.rows("scan manual --columns=id,@at")).containsExactly("1,x", "2,y");
    }

    @Test
    void aWholeNumberMayEndInAZeroFractionEverywhere() {
        shell.ok("table create whole id:long --key id");
        shell.ok("write whole - --format csv", "id\n1.0\n2\n");
        shell.ok("index create whole id");
        assertThat(shell.rows("lookup whole id 1.0")).containsExactly("1");
        shell.ok("delete whole --key 2.0");
        assertThat(shell.rows("scan whole")).containsExactly("1");
    }

    @Test
    void noOptionOfAnUploadIsIgnored() throws Exception {
        shell.ok("table create options id:long");
        shell.save("options.csv", "id\n1\n");
        for (String option : List.of("quoted_empty=null", "missing_columns=refuse", "header=absent", "raw-text=yes")) {
            assertThat(upload("options", "text/csv; " + option, "options.csv")).contains("Invalid", option);
        }
        assertThat(upload("options", "text/csv;charset=UTF-8; header=present", "options.csv"))
                .contains("\"part\"");
    }

    @Test
    void aByteOfAnotherCharsetIsFoundByItsLine() throws IOException {
        shell.ok("table create latin id:long town:string");
        Files.writeString(folder.resolve("latin.csv"), "id,town\n1,York\n2,Köln\n", StandardCharsets.ISO_8859_1);
        shell.fails(ExitCode.INVALID, "write latin latin.csv", "line 3", "Field 2", "windows-1252");
        shell.ok("write latin - --format csv", "id,town\n1,👍🏿\n");
    }

    private static Path save(String name, String columns, String rows) throws IOException {
        String table = "scratch" + scratchTables++;
        Path file = site.lake.resolve(name + ".parquet");
        Files.createDirectories(file.getParent());
        shell.ok("table create " + table + " " + columns);
        shell.ok("write " + table + " - --format jsonl", rows);
        shell.ok("scan " + table + " -o " + file);
        return file;
    }

    private static void copy(String resource) throws IOException {
        try (InputStream bytes = Objects.requireNonNull(UnclearInputTest.class.getResourceAsStream(resource))) {
            Files.copy(bytes, site.lake.resolve(resource));
        }
    }

    private static void commitFile(String table, String file) {
        site.client.post(
                "/v1/tables/" + table + "/commits",
                Map.of(
                        "request_id",
                        file,
                        "files",
                        List.of(site.lake.resolve(file).toUri().toString())));
    }

    private static void write(String table, String type, String file) throws IOException, InterruptedException {
        String part = new ObjectMapper()
                .readTree(upload(table, type, file))
                .path("part")
                .asText();
        site.client.table(table).commit("r" + scratchTables++, List.of(part)).instantOrThrow();
    }

    private static String upload(String table, String type, String file) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                            HttpRequest.newBuilder(URI.create(site.url() + "/v1/tables/" + table + "/parts"))
                                    .header("Content-Type", type)
                                    .POST(HttpRequest.BodyPublishers.ofFile(folder.resolve(file)))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }
}
