package io.tidemark.interop;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** Statements on a table {@code $t}. {@code $s} is a small side, {@code #} any id, {@code %} any code, and {@code $o} one of the sides. */
final class SparkStatements {
    static final int ROWS = 3000;
    static final List<String> INDEXES = List.of(
            "id",
            "code",
            "weight",
            "price",
            "seen",
            "depot,slot",
            "upper(no_spaces(who.postcode))",
            "lower(name)",
            "tags[]",
            "parcels[].barcode");

    /** Each with the index that it must use. */
    static final List<Map.Entry<String, String>> HELPED = List.of(
            Map.entry("id", "SELECT * FROM $t WHERE id = #"),
            Map.entry(
                    "id", "SELECT * FROM $t WHERE id IN (#, #, NULL, #, #, #, #, #, #, #, #, #, #) AND region = 'r 1'"),
            Map.entry("id", "SELECT count(*), max(who.town) FROM $t WHERE id > 70 AND id <= 80 OR id = #"),
            Map.entry("id", "SELECT id, input_file_name() LIKE concat(chr(37), '.parquet') FROM $t WHERE id IN (#, #)"),
            Map.entry("code", "SELECT * FROM $t WHERE code = 'c%' OR code IS NULL"),
            Map.entry("code", "SELECT id, notes FROM $t WHERE startswith(code, 'c12')"),
            Map.entry("weight", "SELECT id FROM $t WHERE weight = %.5"),
            Map.entry("price", "SELECT id FROM $t WHERE price = %.25"),
            Map.entry("seen", "SELECT id FROM $t WHERE seen = timestamp_micros(#)"),
            Map.entry("depot_slot", "SELECT id FROM $t WHERE depot = % AND slot = 1"),
            Map.entry("upper", "SELECT id, who FROM $t WHERE who.postcode = 'sß% 1aa'"),
            Map.entry("upper", "SELECT id FROM $t WHERE upper(replace(who.postcode, ' ', '')) = 'SSS%1AA'"),
            Map.entry("lower", "SELECT id FROM $t WHERE lower(name) IN ('οδος %', 'οδοσ %')"),
            Map.entry("tags", "SELECT id FROM $t WHERE array_contains(tags, 't7') AND array_contains(tags, 't8')"),
            Map.entry("tags", "SELECT id FROM $t WHERE arrays_overlap(tags, array('t#', NULL, 't#'))"),
            Map.entry("tags", "SELECT id, tag FROM $t LATERAL VIEW explode(tags) AS tag WHERE tag = 't#'"),
            Map.entry("parcels", "SELECT id FROM $t WHERE array_contains(parcels.barcode, 'b#')"),
            Map.entry("parcels", "SELECT parcels FROM $t WHERE exists(parcels, p -> p.barcode = 'b#' AND p.grams > 0)"),
            Map.entry("id", "SELECT id FROM (SELECT id FROM $t ORDER BY id LIMIT 900) JOIN $s ON id = k"),
            Map.entry("id", "SELECT * FROM $t ORDER BY id DESC LIMIT 7"),
            Map.entry("id", "SELECT * FROM $t t JOIN $s s ON t.id = s.k"),
            Map.entry("id", "SELECT * FROM $t JOIN $s ON id = k AND region = concat('r ', pmod(k, 2)) WHERE k > 5"),
            Map.entry("id", "SELECT s.k, t.code FROM $s s LEFT JOIN $t t ON t.id = s.k AND t.slot > 0"),
            Map.entry("id", "SELECT s.k, t.who.town FROM $t t RIGHT JOIN $s s ON t.id = s.k + 1"),
            Map.entry("id", "SELECT k FROM $s s ANTI JOIN $t t ON t.id = s.k"),
            Map.entry("id", "SELECT k FROM $s s WHERE k < 9 OR EXISTS (SELECT 1 FROM $t WHERE id = k)"),
            Map.entry("id", "SELECT * FROM $t WHERE id IN (SELECT k FROM $s)"),
            Map.entry("id", "SELECT * FROM $t WHERE id = (SELECT min(k) FROM $s)"),
            Map.entry("id", "SELECT (SELECT max(code) FROM $t WHERE id = #)"),
            Map.entry(
                    "id",
                    "SELECT * FROM (SELECT id, code FROM $t UNION ALL SELECT depot, name FROM $t) JOIN $s ON id = k"),
            Map.entry("code", "SELECT id, k FROM $t JOIN $s ON code <=> concat('c', k)"),
            Map.entry("code", "SELECT a.id, b.id FROM $t a JOIN $t b ON a.code = b.code JOIN $s ON a.id = k"),
            Map.entry("price", "SELECT id, k FROM $t JOIN $s ON price = k + 0.250"),
            Map.entry("weight", "SELECT id, w FROM $t JOIN VALUES (double('NaN')), (-0D), (7.5D) s(w) ON weight = w"),
            Map.entry("depot_slot", "SELECT id, k FROM $t JOIN $s ON depot = pmod(k, 400) AND slot = pmod(k, 3)"),
            Map.entry("depot_slot", "SELECT id FROM $t JOIN VALUES (4294967301L), (6L) s(k) ON depot = k"),
            Map.entry("tags", "SELECT id, k FROM $t JOIN $s ON array_contains(tags, concat('t', k))"));

    /** Each with the reason that it must give. */
    static final List<Map.Entry<String, String>> UNHELPED = List.of(
            Map.entry("fits an index", "SELECT id FROM $t WHERE id = # OR who.town = 'town 5'"),
            Map.entry("fits an index", "SELECT sum(id) FROM $t WHERE id <> # AND NOT code = 'c%'"),
            Map.entry("fits an index", "SELECT id FROM $t WHERE code COLLATE UTF8_LCASE = 'C%'"),
            Map.entry("fits an index", "SELECT id FROM $t WHERE code COLLATE UTF8_BINARY_RTRIM = 'c% '"),
            Map.entry("fits an index", "SELECT id FROM $t WHERE try_cast(weight AS int) = %"),
            Map.entry("fits an index", "SELECT sum(id) FROM $t WHERE get(tags, 1) IS NULL"),
            Map.entry("fits an index", "SELECT id FROM $t WHERE upper(code) = 'C%'"),
            Map.entry("fits an index", "SELECT id FROM $t WHERE replace(name, ' ', '') = 'ΟΔΟΣ%'"),
            Map.entry("fits an index", "SELECT k FROM $s WHERE concat('c', k) NOT IN (SELECT code FROM $t)"),
            Map.entry("do not match", "SELECT sum(id), count(k) FROM $t LEFT JOIN $s ON id = k"),
            Map.entry("do not match", "SELECT sum(id), count(*) FROM $t FULL JOIN $s ON id = k"),
            Map.entry("do not match", "SELECT sum(id) FROM $t ANTI JOIN $s ON id = k"),
            Map.entry(
                    "fits an index",
                    "SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) FROM $t) JOIN $s ON id = k"),
            Map.entry("fits an index", "SELECT id FROM (SELECT id FROM $t ORDER BY -id LIMIT 1500) JOIN $s ON id = k"),
            Map.entry(
                    "not deterministic",
                    "SELECT id FROM $t JOIN (SELECT id + bigint(rand()) k FROM range(5)) ON id = k"),
            Map.entry(
                    "not small", "SELECT sum(id) FROM $t JOIN (SELECT id k FROM range(30000) WHERE id > 5) ON id = k"));

    static final List<String> HELPED_CHANGES = List.of(
            "MERGE INTO $t t USING $o s ON t.id = s.id WHEN MATCHED AND s.slot = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
            "UPDATE $t SET depot = depot + 1, code = 'c%' WHERE code IN ('c%', 'c%')",
            "DELETE FROM $t WHERE id IN (#, #, #) OR array_contains(tags, 't#')",
            "MERGE INTO $t t USING $o s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *");

    static final List<String> OTHER_CHANGES = List.of(
            "INSERT INTO $t $o",
            "MERGE INTO $t t USING $o s ON t.id = s.id AND t.region = 'r 1' WHEN MATCHED THEN UPDATE SET name = t.code WHEN NOT MATCHED THEN INSERT *",
            "MERGE INTO $t USING $s ON id = k WHEN MATCHED THEN DELETE",
            "MERGE INTO $t t USING $o s ON t.id = s.id WHEN MATCHED THEN UPDATE SET slot = 2 WHEN NOT MATCHED BY SOURCE AND t.depot < 9 THEN UPDATE SET depot = t.depot + 1");

    private static final Pattern BLANK = Pattern.compile("[#%]");

    private SparkStatements() {}

    /** @param ids has the columns {@code id}, and {@code n} from which the others are made */
    static String rowsOf(String ids) {
        return """
                (SELECT id, concat('r ', pmod(n, 2)) region, IF(pmod(n, 499) = 0, NULL, concat('c', pmod(n, 400))) code,
                CASE pmod(n, 500) WHEN 1 THEN double('NaN') WHEN 2 THEN -0D WHEN 3 THEN 0D ELSE pmod(n, 500) + 0.5D END weight,
                CAST(pmod(n, 450) + 0.25 AS decimal(9, 2)) price, timestamp_micros(n) seen, date_from_unix_date(int(n)) due,
                int(pmod(n, 400)) depot, smallint(pmod(n, 3)) slot, concat('ΟΔΟΣ ', pmod(n, 410)) name,
                IF(pmod(n, 50) = 0, NULL, named_struct('town', concat('town ', n), 'postcode', concat('sß', pmod(n, 420), ' 1aa'))) who,
                CASE pmod(n, 40) WHEN 0 THEN NULL WHEN 1 THEN array() WHEN 2 THEN array(NULL) ELSE array(concat('t', n), concat('t', n + 1)) END tags,
                array(named_struct('grams', float(n), 'barcode', concat('b', n)), NULL) parcels, map('late', n > 9) notes FROM
                """ + ids + ")";
    }

    static String fill(String statement, String table, RandomGenerator random) {
        String text = statement
                .replace("$s", "(SELECT IF(id = 0, NULL, pmod(# + id DIV 2 * 331, 3100)) k FROM range(0, 12, 1, 2))")
                .replace("$o", rowsOf("(SELECT id * 401 + % id, id + # n FROM range(0, 10, 1, 2))"));
        return BLANK.matcher(text)
                .replaceAll(blank -> String.valueOf(random.nextInt(blank.group().equals("#") ? ROWS : 400)))
                .replace("$t", table);
    }
}
