package io.tidemark.cli.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Filter;
import io.tidemark.client.Match;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.fuzz.Fuzz;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlFilterTest {
    private static final List<String> WORDS = List.of(
            ("a b.c tags[] \"x y\" lower( ( ) ( ) , = <> < >= AND OR NOT IN BETWEEN LIKE ILIKE ESCAPE IS NULL TRUE 1 -2.5 1e9 '' 'a%' ' \" X'0' X'00' "
                            + "DATE CAST( AS SELECT CASE WHEN THEN END [ ] ['k'] :: ; -- /* */ ? @ $$ ! && || + * . é INTERVAL EXISTS {d }")
                    .split(" "));

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a = 1 and b > 'x' and c is null | {"and":[{"equals":1,"column":"a"},{"above":"x","column":"b"},{"is_null":true,"column":"c"}]}
            a in (1, null) or not b         | {"or":[{"in":[1,null],"column":"a"},{"not":{"equals":true,"column":"b"}}]}
            parcels[].code = '[]'           | {"equals":"[]","column":"parcels[].code"}
            LOWER(a.b.c) like 'x%'          | {"prefix":"x","column":"lower(a.b.c)"}
            "order by" = 'a'' or ''1''=''1' | {"equals":"a' or '1'='1","column":"order by"}
            status = 'a\\' and value = 'x''y' | {"and":[{"equals":"a\\\\","column":"status"},{"equals":"x'y","column":"value"}]}
            m['it''s'] like '%%x%'          | {"contains":"x","column":"m['it''s']"}
            words(a.m[7]) = 'x'             | {"equals":"x","column":"words(a.m['7'])"}
            day >= 'x' and 7 = (Hour)       | {"and":[{"from":"x","column":"day"},{"equals":7,"column":"Hour"}]}
            lower(month) in ('x') or year   | {"or":[{"in":["x"],"column":"lower(month)"},{"equals":true,"column":"year"}]}
            "a\\" like 'b\\%' escape '\\'     | {"equals":"b%","column":"a\\\\"}
            .5 >= a                         | {"through":0.5,"column":"a"}
            a = 12345678901234567890.10     | {"equals":12345678901234567890.10,"column":"a"}
            """)
    void saysTheSameAsJson(String sql, String json) {
        assertThat(SqlFilter.parse(sql)).hasToString(json);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a = 1 b = 2                | character 7: cannot go on with b
            a = 1; drop table t        | character 6
            a = 1 and                  | Invalid filter
            a = 1 and b = 'x           | quote is not closed
            a = 1 and b = c            | character 15, c: expected a number
            a = 4 // 2                 | character 7: a comment begins with --
            a = 4 /* or a = 5          | character 7: a comment begins with --
            a = null                   | Use IS NULL
            a + 1 = 2                  | a + 1: expected a column
            a like 'x%y'               | a pattern may be
            a in (select b from t)     | a filter has
            lower(distinct a) = 'x'    | expected a column
            """)
    void namesThePlaceAtFault(String sql, String message) {
        assertThatThrownBy(() -> SqlFilter.parse(sql))
                .isInstanceOf(TidemarkException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aLongSumIsRefused() {
        assertThatThrownBy(() -> SqlFilter.parse("a = 1" + " + 1".repeat(20_000)))
                .isInstanceOf(TidemarkException.class);
    }

    @Test
    void aQuotedNameStaysAsItWasGiven() {
        List<String> pieces = List.of("a", ".", "[", "]", "[]", "'", "\"", "`", "\\", "@", " ", ":", "--", "#$");
        for (String first : pieces) {
            for (String second : pieces) {
                for (String name : List.of(first + second, first + "." + second, "b" + first + "c" + second)) {
                    String quoted = '"' + name.replace("\"", "\"\"") + '"';
                    Map.of(quoted, name, "p." + quoted, "p." + name, quoted + ".f", name + ".f")
                            .forEach((sql, term) -> assertThat(SqlFilter.parse(sql + " = 'x.y'"))
                                    .as(sql)
                                    .hasToString(Filter.of(term, Match.equalTo("x.y"))
                                            .toString()));
                }
            }
        }
    }

    @Test
    void textStaysAsItWasGivenBesideAnyComment() {
        List<String> pieces = List.of("\\", "'", "\"", "`", "[]", "#$", "--", "//", "/*", "*/", "\n", " or a = ");
        for (String comment : List.of("", "/* it's \uD83D\uDCE6 */", "-- it's \"\n")) {
            for (String first : pieces) {
                for (String second : pieces) {
                    String text = first + second;
                    String condition = "a = '" + text.replace("'", "''") + "'";
                    Filter meant = Filter.of("a", Match.equalTo(text));

                    assertThat(SqlFilter.parse(condition + comment + " or " + condition))
                            .hasToString(Filter.or(meant, meant).toString());
                }
            }
        }
    }

    @Test
    void takesFiltersUpToItsLimits() {
        String chain = "a = 1" + " or a = 1".repeat(2000);
        String nested = "a = 1 and (b = 2 or ".repeat(16) + "c = 3" + ")".repeat(16);
        String list = "a in (0" + ", 12345".repeat(50_000) + ")";
        assertThat(Stream.of(chain, nested, list, "(".repeat(16) + "a" + ")".repeat(16))
                        .map(SqlFilter::parse))
                .hasSize(4);
        for (String sql : List.of(chain + " or " + chain, "(" + nested + ")", list + " ".repeat(1 << 20))) {
            assertThatThrownBy(() -> SqlFilter.parse(sql)).hasMessageContaining("Cannot take a filter with more than");
        }
    }

    @Test
    void anyTextGivesAFilterOrNamesItsFault() throws InterruptedException {
        SqlFilter.parse("a = 1");
        Fuzz.run("filters in SQL", 3000, (fuzz, random) -> {
            List<String> words = new ArrayList<>(List.of(
                    "a = 1 AND NOT ( b IN ( 1 , 2 ) OR lower( c ) LIKE 'a%' ) AND d BETWEEN 1 AND 2".split(" ")));
            for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
                int place = random.nextInt(words.size());
                words.set(
                        place,
                        random.nextBoolean()
                                ? Fuzz.any(WORDS, random)
                                : Fuzz.any(List.of("", words.get(place) + " " + Fuzz.any(WORDS, random)), random));
            }
            String sql = String.join(" ", words);
            fuzz.<Filter>read(error -> error.getMessage().startsWith("Invalid filter"), () -> SqlFilter.parse(sql));
        });
    }
}
