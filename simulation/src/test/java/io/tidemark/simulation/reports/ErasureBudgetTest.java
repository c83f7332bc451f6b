package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.engine.index.RunUpkeep;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.World;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Erasing a person rewrites under 5% of the indexes' bytes. The table is one of 200 million rows in small: it has as many
 * files as compaction would leave, and its runs as many shards. {@code RunSizeTest} shows those at full size.
 */
class ErasureBudgetTest {
    private static final int FILES = 384;
    private static final int FILE_ROWS = 32;
    private static final int ROWS = FILES * FILE_ROWS;
    private static final int SHARDS = 512;
    private static final Settings IN_SMALL = Settings.DEFAULT.with(Map.of(
            "task_rows", "" + ROWS / SHARDS / 2,
            "file_rows", "" + FILE_ROWS,
            "small_run_rows", "" + FILE_ROWS / 2,
            "upkeep_millis", "86400000",
            "clean_millis", "86400000"));

    /** Their rows lie in four files. */
    private static final List<Integer> ANNA = List.of(5, 3001, 7002, 11_003);

    enum Kind {
        /** The table's files are compacted, and expire. */
        OWN,
        /** They stay, with deletes. */
        IMPORTED,
        FOLLOWED_WITH_COPY_ON_WRITE,
        FOLLOWED_WITH_DELETES
    }

    private int nextId;
    private Consumer<List<Integer>> erase;

    @ParameterizedTest
    @EnumSource
    void onePersonCostsUnderFivePercent(Kind kind) {
        tell(kind, story -> {
            Map<String, Long> written = watchRuns(story);
            long indexBytes =
                    shardsOf(story).mapToLong(shard -> shard.slice().length()).sum();

            erase.accept(ANNA);
            story.cleanAll();

            assertThat(written.values().stream().mapToLong(Long::longValue).sum())
                    .isBetween(1L, indexBytes / 20);
            assertHasOnly(story, ROWS - ANNA.size());

            // The first purge has left entries of this row's old file.
            written.clear();
            erase.accept(List.of(ANNA.getFirst() + 1));
            story.cleanAll();

            assertThat(written.values().stream().mapToLong(Long::longValue).sum())
                    .isBetween(1L, indexBytes / 20);
            assertHasOnly(story, ROWS - ANNA.size() - 1);
        });
    }

    @Test
    void severalRequestsShareARewrite() {
        tell(Kind.IMPORTED, story -> {
            Map<String, Long> written = watchRuns(story);
            IntStream.range(0, 3).forEach(_ -> erase.accept(List.of(nextId++)));

            Stream.generate(() -> story.meanwhile(client -> client.execute(new Clean(0L, true))))
                    .limit(3)
                    .toList()
                    .forEach(story::outcomeOf);

            assertThat(written)
                    .as("a shard for each hash, and one for the three names")
                    .hasSizeLessThanOrEqualTo(5);
            assertHasOnly(story, ROWS - 3);
        });
    }

    /** Each row has an id and a name of its own. */
    private static void assertHasOnly(Story story, int rows) {
        RunReader reader =
                new RunReader(story.client.store(), story.client.process(), new ReadCache(story.client.process(), 0));
        for (Index index : story.state().indexes().values()) {
            Set<Long> values = new HashSet<>();
            index.coverage()
                    .runs()
                    .values()
                    .forEach(stored -> reader.scan(
                            index.spec().layout(),
                            new Run(
                                    new long[] {0},
                                    new int[] {(int) stored.run().rows()},
                                    stored.run().shards()),
                            (value, _, _) -> values.add(value)));
            assertThat(values.size())
                    .as("the values in index %s, also of expired files", index.name())
                    .isEqualTo(rows);
            assertThat(RunUpkeep.hasExpiredEntries(story.state(), index)).isFalse();
        }
        assertThat(story.client.store().list(story.state().paths().work(), Integer.MAX_VALUE).stream()
                        .map(ObjectInfo::location)
                        .filter(location -> location.endsWith(".run")))
                .isSubsetOf(
                        shardsOf(story).map(shard -> shard.slice().location()).toList());
    }

    /** The sizes of the shards that the indexes gain from now on. */
    private static Map<String, Long> watchRuns(Story story) {
        Set<String> seen = new HashSet<>();
        shardsOf(story).forEach(shard -> seen.add(shard.slice().location()));
        Map<String, Long> written = new HashMap<>();
        story.cluster
                .oracle()
                .watch((_, _) -> shardsOf(story)
                        .filter(shard -> seen.add(shard.slice().location()))
                        .forEach(shard -> written.put(
                                shard.slice().location(), shard.slice().length())));
        return written;
    }

    private static Stream<Shard> shardsOf(Story story) {
        return story.state().indexes().values().stream()
                .flatMap(index -> index.coverage().runs().values().stream())
                .flatMap(stored -> stored.run().shards().stream());
    }

    private void tell(Kind kind, Consumer<Story> script) {
        boolean followed = kind == Kind.FOLLOWED_WITH_COPY_ON_WRITE || kind == Kind.FOLLOWED_WITH_DELETES;
        Schema schema = Story.schema(followed ? List.of() : List.of("id"), "id long", "part long", "name string");
        Cluster cluster = new Cluster(new World(1, null), schema, Retention.DEFAULT, IN_SMALL);
        cluster.makeNodesQuick();
        Story.tell(cluster, 1, story -> {
            if (followed) {
                follow(story, kind);
            } else {
                takeIn(story, schema, kind);
            }
            story.build(Layout.HASH, "id");
            story.build(Layout.SORTED, "name");
            nextId = 100;
            script.accept(story);
        });
    }

    private void takeIn(Story story, Schema schema, Kind kind) {
        story.client.commit(story.client.newRequest(
                Stream.generate(() -> story.client.writeFile(schema, nextFile()))
                        .limit(FILES)
                        .toList(),
                false));
        erase = ids -> {
            story.delete(ids.stream().map(Long::valueOf).toArray());
            story.client.execute(new Compact(kind == Kind.OWN));
        };
    }

    private void follow(Story story, Kind kind) {
        SourceWriter writer = new SourceWriter(story.cluster.source(), story.cluster.world(), this::nextFile);
        story.cluster.oracle().follow(story.cluster.source());
        IntStream.range(0, FILES).forEach(_ -> writer.appendForNow());
        story.client.execute(new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID));
        erase = ids -> {
            List<Object> keys = ids.stream().<Object>map(Long::valueOf).toList();
            if (kind == Kind.FOLLOWED_WITH_DELETES) {
                writer.deleteEverywhere(keys);
            } else {
                writer.deleteByCopying(row -> keys.contains(row[0]));
                story.cluster.source().expireAllBut(1);
            }
            story.client.execute(new FollowCommand.CatchUp());
        };
    }

    private List<Object[]> nextFile() {
        return Stream.generate(() -> row((long) nextId, 0L, "name %05d".formatted(nextId++)))
                .limit(FILE_ROWS)
                .toList();
    }
}
