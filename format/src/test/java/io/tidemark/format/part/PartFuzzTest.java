package io.tidemark.format.part;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.fuzz.Fuzz;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.store.MemoryStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Damaged sidecars, with their key sets and unsorted shards. See {@link Fuzz}. */
class PartFuzzTest {
    private static final Schema SCHEMA = Schemas.create(
            List.of(new ColumnDefinition("postcode", "string", false), new ColumnDefinition("id", "long", true)),
            List.of("id"));
    private static final TableSpec TABLE = new TableSpec(
            "t1",
            7,
            SCHEMA,
            List.of(
                    new IndexSpec(3, Layout.HASH, SCHEMA.keyColumns()),
                    new IndexSpec(4, Layout.SORTED, List.of(SCHEMA.column("postcode"))),
                    new IndexSpec(5, Layout.HASH, List.of(SCHEMA.column("postcode")))));

    @Test
    void aSidecarGivesItsKeysOrReportsDamage() throws InterruptedException {
        MemoryStore store = new MemoryStore();
        List<PartToken> tokens = IntStream.of(1, 2, 40, 256, 600)
                .mapToObj(rows -> write(store, TABLE, rows))
                .toList();
        List<byte[]> sidecars =
                tokens.stream().map(token -> store.get(token.sidecarLocation())).toList();
        Fuzz.run("sidecars", 1_000, (fuzz, random) -> {
            PartToken token = Fuzz.any(tokens, random);
            String location = token.sidecarLocation();
            store.put(location, sidecars.get(tokens.indexOf(token)));
            if (random.nextInt(4) == 0) {
                Part part = load(store, token);
                List<Object> right =
                        reads(store, part).stream().map(Supplier::get).toList();
                store.put(location, Damage.of(store.get(location), random));
                Iterator<Object> answers = right.iterator();
                for (Supplier<Object> read : reads(store, part)) {
                    assertThat(fuzz.read(location, read)).isIn(Optional.empty(), Optional.of(answers.next()));
                }
            } else {
                store.put(location, Damage.behindChecksums(store.get(location), random));
                fuzz.read(error -> error.getMessage().contains(token.name().toString()), () -> load(store, token))
                        .ifPresent(part -> reads(store, part).forEach(read -> fuzz.read(location, read)));
            }
        });
    }

    @Test
    void soDoesOneWithRanks() throws InterruptedException {
        MemoryStore store = new MemoryStore();
        Schema schema =
                Schemas.withLatestBy(Schemas.withColumn(SCHEMA, new ColumnDefinition("at", "long", false)), "at");
        TableSpec table = new TableSpec("t1", 7, schema, List.of());
        PartToken token = write(store, table, 5);
        byte[] sound = store.get(token.sidecarLocation());
        Fuzz.run("sidecars with ranks", 1_000, (fuzz, random) -> {
            store.put(token.sidecarLocation(), Damage.behindChecksums(sound, random));
            fuzz.read(
                            error -> error.getMessage().contains(token.name().toString()),
                            () -> loaderOf(store).loadOffer(table, token))
                    .map(OfferedPart::ranked)
                    .ifPresent(keys ->
                            assertThat(keys.digests()).hasSize(2 * keys.ranks().values().length));
        });
    }

    private static PartToken write(MemoryStore store, TableSpec table, int rows) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            return PartToken.parse(new PartWriter(store, scheduler)
                    .write(
                            table,
                            PartKind.ROWS,
                            LongStream.range(0, rows)
                                    .mapToObj(id -> Arrays.copyOf(
                                            new Object[] {"P" + id % 30, id, id},
                                            table.schema().columns().size()))
                                    .iterator()));
        }
    }

    private static Part load(MemoryStore store, PartToken token) {
        return loaderOf(store).load(TABLE, token);
    }

    private static PartLoader loaderOf(MemoryStore store) {
        return new PartLoader(store, Fuzz.INLINE, new ParquetFiles(store, Fuzz.INLINE, Fuzz.emptyCache()));
    }

    private static List<Supplier<Object>> reads(MemoryStore store, Part part) {
        KeySetReader keys = new KeySetReader(store, Fuzz.INLINE, Fuzz.emptyCache());
        int rows = part.keys().count();
        List<Supplier<Object>> reads = new ArrayList<>();
        reads.add(() -> Arrays.stream(keys.hashes(part.keys())).boxed().toList());
        reads.add(() -> keys.keys(part.keys(), IntStream.range(0, rows).toArray()).stream()
                .map(ByteBuffer::wrap)
                .toList());
        for (IndexSpec index : TABLE.indexes()) {
            Run run = new Run(new long[] {1}, new int[] {rows}, part.entries().getOrDefault(index.id(), List.of()));
            reads.add(() -> {
                Map<Integer, Long> hashes = new HashMap<>();
                new RunReader(store, Fuzz.INLINE, Fuzz.emptyCache())
                        .scan(index.layout(), run, (hash, file, row) -> hashes.put(row, hash));
                return hashes;
            });
        }
        return reads;
    }
}
