package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.engine.merge.MarkerSearch;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.query.Query;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.fuzz.Fuzz;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Rank;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.log.Catalog;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All that a read of a table in the stored clusters touches, from its entry in the catalog on. See {@link Fuzz}. */
@Tag("slow")
class StoredClustersFuzzTest {
    private static final Envelope SLOT = new Envelope("TMSL", 1);
    private static final int KEY_BYTES = 32;

    private final MemoryStore objects = new MemoryStore();
    private final Set<String> read = new TreeSet<>();

    /** The lake's files have other ETags than where they were committed. */
    private final ObjectStore store = new ForwardingStore(objects) {
        @Override
        public byte[] get(String location) {
            byte[] bytes = super.get(location);
            read.add(location);
            return bytes;
        }

        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            super.read(slice, null, target, targetOffset);
            read.add(slice.location());
        }
    };

    @ParameterizedTest
    @CsvSource({
        "format-11, main/, delta",
        "format-11, main/, iceberg",
        "format-11, main/, numbers",
        "format-11, main/, runs",
        "format-12, main/, iceberg",
        "format-12, main/, sealed",
        "format-12, main/, trimmed",
        "format-13-latest-by, main/, latest",
        "format-14-backup, main/, notes",
        "format-14-backup, lake/backup/, notes"
    })
    void aDamagedObjectGivesTheSameAnswersOrIsReported(String format, String folder, String table) throws Exception {
        load(format, folder);
        List<Object> right = answers(table);
        // Parquet has a test of its own.
        List<String> used = read.stream()
                .filter(location -> !location.endsWith(".parquet") && !location.startsWith("s3://"))
                .toList();
        Fuzz.run(format + " " + folder + table, 60, (fuzz, random) -> {
            String location = Fuzz.any(used, random);
            byte[] sound = objects.get(location);
            boolean resealed = random.nextInt(4) > 0;
            fuzz.describe(location + (resealed ? " behind its checksums" : ""));
            try {
                putEveryCopy(location, resealed ? behindChecksums(location, sound, random) : Damage.of(sound, random));
                fuzz.read(StoredClustersFuzzTest::reportsDamage, () -> answers(table))
                        .filter(_ -> !resealed)
                        .ifPresent(answers -> assertThat(answers).isEqualTo(right));
            } finally {
                putEveryCopy(location, sound);
            }
        });
    }

    @Test
    void aDamagedMarkOfABackupIsReported() throws Exception {
        String location = "layout/backup";
        BackupPlace.Owner owner = new BackupPlace.Owner("00", "era");
        BackupPlace.take(objects, owner);
        byte[] sound = objects.get(location);
        Fuzz.run("marks of backups", 1000, (fuzz, random) -> {
            objects.put(
                    location, random.nextBoolean() ? Damage.behindChecksums(sound, random) : Damage.of(sound, random));
            fuzz.read(
                    error -> reportsDamage(error) || error.getMessage().startsWith("Cannot back up into"),
                    () -> BackupPlace.take(objects, owner));
        });
    }

    @Test
    void aChangedPageTokenGivesOnlyLiveRowsOrIsRefused() throws Exception {
        load("format-14-backup", "main/");
        TableState state = stateOf("notes");
        TableReader reader = readerOf(state);
        IndexTerms text = IndexTerms.parse(state.schema(), List.of("text"), "order by");
        IndexTerms ref = state.index("ref").spec().terms();
        Filter all = new Filter.AllOf(List.of());
        List<Function<ReadOptions, Answer>> reads = new ArrayList<>(List.of(reader::scan));
        for (Query query : List.of(
                new Query(all, List.of(new Query.Order(text, true)), null, true),
                new Query(all, List.of(new Query.Order(ref, false)), new Query.GroupLimit(List.of(text), 1), true))) {
            reads.add(options -> Query.rows(reader, options, _ -> query, Query.Memory.UNCOUNTED));
        }
        ReadOptions firstPage = ReadOptions.LATEST.withLimit(3);
        List<byte[]> tokens = reads.stream()
                .map(one -> {
                    Answer answer = one.apply(firstPage);
                    rowsOf(answer);
                    return Base64.getUrlDecoder().decode(answer.nextPage().orElseThrow());
                })
                .toList();
        Fuzz.run("page tokens", 500, (fuzz, random) -> {
            int which = random.nextInt(reads.size());
            String token = Base64.getUrlEncoder().encodeToString(Damage.behindChecksums(tokens.get(which), random));
            fuzz.describe("of read " + which);
            fuzz.read(error -> error.code() == ErrorCode.INVALID || error.code() == ErrorCode.EXPIRED, () -> {
                        Answer answer = reads.get(which).apply(firstPage.withAfter(token));
                        return Map.entry(answer.instant(), rowsOf(answer));
                    })
                    .ifPresent(page -> assertThat(page.getValue())
                            .isSubsetOf(rowsOf(reader.scan(ReadOptions.LATEST.withAt(page.getKey())))));
        });
    }

    private static boolean reportsDamage(TidemarkException error) {
        return error.code() == ErrorCode.DAMAGED || error.getMessage().contains("Upgrade");
    }

    private void load(String format, String folder) throws IOException {
        StoredCluster.objectsIn(Path.of("src/test/resources", format + ".zip"))
                .forEach((name, bytes) ->
                        objects.put(name.startsWith(folder) ? name.substring(folder.length()) : "s3://" + name, bytes));
    }

    private TableState stateOf(String table) {
        String id = new Catalog(store).latest(table).orElseThrow().tableId();
        return new Timeline(new TableLog(store, id), Fuzz.INLINE).fresh().state();
    }

    private List<Object> answers(String table) {
        TableState state = stateOf(table);
        TableReader reader = readerOf(state);
        List<Object> answers = new ArrayList<>();
        answers.add(Smile.read(Smile.write(state), JsonNode.class));
        answers.add(rowsOf(reader.scan(ReadOptions.LATEST)));
        for (Index index : state.indexes().values()) {
            if (index.ready() && index.spec().layout() == Layout.SORTED) {
                answers.add(
                        rowsOf(reader.lookup(index.name(), _ -> new Condition.Range(null, null), ReadOptions.LATEST)));
            }
        }
        if (state.schema().ranked()) {
            Map<KeyDigest, Long> keys = new HashMap<>();
            for (long id = 0; id < 400; id++) {
                byte[] key = new KeyEncoder(state.schema().keyColumns()).encode(new Object[] {id});
                keys.put(KeyDigest.of(key, 0, key.length), Rank.LEAST);
            }
            answers.add(
                    Set.copyOf(new MarkerSearch(reader.context(), state.tail().ranks()).newerThan(keys)));
        }
        return answers;
    }

    private TableReader readerOf(TableState state) {
        NodeContext node = new NodeContext(
                Fuzz.INLINE,
                store,
                Fuzz.emptyCache(),
                (url, _, _) -> {
                    throw new AssertionError("It called " + url);
                },
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
        return new TableReader(node, new TableSource() {
            @Override
            public TableState fresh() {
                return state;
            }

            @Override
            public void reportDamagedRun(long indexId, String location) {
                throw new DamagedObjectException(location, "a server would now read the files in its place");
            }
        });
    }

    private static List<String> rowsOf(Answer answer) {
        List<String> rows = new ArrayList<>();
        try (answer) {
            answer.forEachRemaining(row -> rows.add(Arrays.deepToString(row)));
        }
        return rows;
    }

    /** A sound copy would spare the parser. */
    private void putEveryCopy(String location, byte[] bytes) {
        String stem = location.replaceAll("\\.(a|b|twin)$", "");
        for (String copy : List.of(stem, stem + ".a", stem + ".b", stem + ".twin")) {
            objects.stat(copy).map(ObjectInfo::location).ifPresent(found -> objects.put(found, bytes));
        }
    }

    /** A slot of a term is mostly changed inside its encryption. */
    private byte[] behindChecksums(String location, byte[] sound, Random random)
            throws IOException, GeneralSecurityException {
        if (!SLOT.begins(sound) || random.nextInt(10) == 0) {
            return Damage.behindChecksums(sound, random);
        }
        byte[] batch = toggle(location, Arrays.copyOfRange(sound, Envelope.HEADER_BYTES, sound.length - Integer.BYTES));
        return SLOT.seal(toggle(location, Damage.behindChecksums(batch, random)));
    }

    private byte[] toggle(String slot, byte[] batch) throws GeneralSecurityException {
        byte[] fence = objects.get(slot.replaceAll("\\d+/\\d+-slot-\\d+", "0-fence"));
        long number = Long.parseLong(slot.replaceAll(".*-slot-|\\.[ab]$", ""));
        Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
        cipher.init(
                Cipher.ENCRYPT_MODE,
                new SecretKeySpec(fence, Envelope.HEADER_BYTES, KEY_BYTES, "AES"),
                new IvParameterSpec(ByteBuffer.allocate(16).putLong(number).array()));
        return cipher.doFinal(batch);
    }
}
