package io.tidemark.cli.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.util.RawValue;
import io.tidemark.format.text.CsvOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesFileTest {

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'id': 'a', 'tags': [1]}\n{'id': null}\n{'id': 1.50}\n",
                "[\n  {'id': 'a'},\r\n  {'id': 1.50}\n]",
                "{'instant': 3, 'rows': [{'id': 'a'}, {'id': 1.50}]}",
                "['a', 1.50]",
                "'a'\n1.50"
            })
    void jsonGivesItsValuesAsTheyWereWritten(String json) throws IOException {
        for (String name : List.of("ids.json", "ids.JSONL", "ids.ndjson")) {
            assertThat(read(name, json, "id")).containsExactly("a", new RawValue("1.50"));
        }
    }

    @Test
    void jsonGivesSeveralColumnsAndFieldsOfStructs() throws IOException {
        for (String json : List.of("{'n': 1, 'to': {'town': 'York'}}", "['York', 1]", "[['York', 1]]")) {
            assertThat(read("ids.json", json, "to.town", "n")).containsExactly(List.of("York", new RawValue("1")));
        }
    }

    @Test
    void jsonThatWouldMatchNothingIsRefused() {
        assertThatThrownBy(() -> read("ids.jsonl", "{'name': 'a'}", "id")).hasMessageContaining("no field 'id'");
        assertThatThrownBy(() -> read("ids.jsonl", "{'id': 'a'", "id")).hasMessageContaining("Invalid JSON");
        assertThatThrownBy(() -> read("ids.json", "{'id': {'0': 'a'}}", "id")).hasMessageContaining("single value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a\nb", "id,name\na,Ann", "['a','b']", "{'id': 'a'", "{'id': 'a'}", "{0a-1b}", "[draft] a\n[b]"})
    void anotherEndingNeedsAFormatAndLinesAreThenTakenAsTheyAre(String text) throws IOException {
        for (String name : List.of("ids.txt", "to-erase", "ids.csv.bak")) {
            assertThatThrownBy(() -> read(name, text, "id")).hasMessageContaining("--values-format");
        }
        assertThat(new ValuesFile(dir.resolve("ids.txt"), ValuesFile.Format.LINES, CsvOptions.DEFAULT)
                        .values(() -> List.of("id"), List::of, line -> line))
                .isEqualTo(text.replace('\'', '"').lines().toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"['a']", "[1]\n[2]", "{'id':1}", "[\n{'id':'a'}\n]"})
    void jsonThatIsNamedCsvIsRefused(String json) {
        assertThatThrownBy(() -> read("ids.csv", json, "id")).hasMessageContaining("--values-format");
    }

    @ParameterizedTest
    @ValueSource(strings = {"e-mail\nann@x.org", "ann@x.org\nbob@x.org", "id"})
    void csvWhoseFirstLineDoesNotNameTheColumnIsNoList(String text) {
        assertThatThrownBy(() -> read("people.csv", text, "email"))
                .hasMessageContainingAll("first line 'email'", "--values-format lines");
        assertThatThrownBy(() -> new ValuesFile(dir.resolve("people.csv"), ValuesFile.Format.CSV, CsvOptions.DEFAULT)
                        .values(() -> List.of("email"), List::of, line -> line))
                .hasMessageContaining("first line 'email'");
        assertThat(new ValuesFile(dir.resolve("people.csv"), ValuesFile.Format.LINES, CsvOptions.DEFAULT)
                        .values(() -> List.of("email"), List::of, line -> line))
                .isEqualTo(text.lines().toList());
    }

    @Test
    void theOptionsOfInputApply() throws IOException {
        Path csv = Files.writeString(dir.resolve("a.txt"), "town\n\"\"\nKöln\n", StandardCharsets.UTF_16);
        CsvOptions options = CsvOptions.ofHeader("text/csv; charset=utf-16; quoted-empty=null");
        assertThat(new ValuesFile(csv, ValuesFile.Format.CSV, options)
                        .values(() -> List.of("town"), List::of, line -> line))
                .containsExactly("Köln");

        Path json = Files.writeString(dir.resolve("b.txt"), "\"York\"\n");
        assertThat(new ValuesFile(json, ValuesFile.Format.JSON, CsvOptions.DEFAULT)
                        .values(() -> List.of("town"), List::of, line -> line))
                .containsExactly("York");
    }

    @Test
    void csvThatCouldMeanTwoThingsIsRefused() throws IOException {
        assertThatThrownBy(() -> read("a.csv", "'id','email'\n'9',''\n", "email"))
                .hasMessageContaining("--quoted-empty");
        assertThatThrownBy(() -> read("a.csv", "id;grams\n9;1.234\n", "grams")).hasMessageContaining("thousands");
        assertThat(read("a.csv", "id;grams\n9;1.234\n", "id")).containsExactly("9");

        Path marked = Files.writeString(dir.resolve("b.csv"), "\uFEFFid\n9\n");
        assertThatThrownBy(() -> new ValuesFile(marked, null, CsvOptions.ofHeader("text/csv; charset=windows-1252")))
                .hasMessageContaining("marked as UTF-8");
    }

    @Test
    void noColumnOfTheIndexIsDroppedFromCsv() throws IOException {
        for (String term : List.of("postcode[]", "upper(postcode[])")) {
            assertThat(read("a.csv", "depot,postcode\n1,e1\n", "depot", term)).containsExactly(List.of("1", "e1"));
        }
        assertThatThrownBy(() -> read("a.csv", "depot,postcode\n1,e1\n", "depot", "to.postcode"))
                .hasMessageContaining("not 'to.postcode'");
        assertThatThrownBy(() -> read("a.csv", "id,customer\n1,x\n", "customer.id"))
                .hasMessageContaining("customer.id");
        assertThat(read("a.csv", "town\nYork\n", "town", "to.town")).containsExactly("York");
        assertThat(read("a.csv", "depot,postcode\n1,e1\n", "depot", "upper(trim(postcode))"))
                .containsExactly(List.of("1", "e1"));
        assertThatThrownBy(() -> read("a.csv", "depot,postcode\n1,e1\n", "depot", "day", "postcode"))
                .hasMessageContaining("not 'day'");
    }

    private List<Object> read(String name, String text, String... columns) throws IOException {
        Path file = Files.writeString(dir.resolve(name), text.replace('\'', '"'));
        return new ValuesFile(file, null, CsvOptions.DEFAULT).values(() -> List.of(columns), List::of, line -> line);
    }
}
