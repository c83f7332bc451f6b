package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Machine;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.Hold;
import io.tidemark.simulation.world.RarePath;
import io.tidemark.simulation.world.World;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.timeline.change.RunSifted;
import io.tidemark.timeline.change.Verdict;
import io.tidemark.timeline.state.ErasedEntries;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private static final int FILE_ROWS = 16;
    private static final int FILES = 384;
    private static final int FEW_FILES = 48;
    private static final int ROWS = FILES * FILE_ROWS;
    private static final int SHARDS = 512;
    private static final Settings IN_SMALL = Settings.DEFAULT.with(Map.of(
            "task_rows", "" + ROWS / SHARDS / 2,
            "file_rows", "" + FILE_ROWS,
            "small_run_rows", "" + FILE_ROWS / 2,
            "upkeep_millis", "86400000",
            "clean_millis", "86400000"));

    /** Their rows lie in four files. */
    private static final List<Integer> ANNA = List.of(5, 1501, 3502, 6003);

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
        tell(1, kind, FILES, story -> {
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
        tell(1, Kind.IMPORTED, FEW_FILES, story -> {
            Map<String, Long> written = watchRuns(story);
            IntStream.range(0, 3).forEach(_ -> erase.accept(List.of(nextId++)));

            Stream.generate(() -> story.meanwhile(client -> client.execute(new Clean(0L, true))))
                    .limit(3)
                    .toList()
                    .forEach(story::outcomeOf);

            assertThat(written)
                    .as("a shard for each hash, and one for the three names")
                    .hasSizeLessThanOrEqualTo(5);
            assertHasOnly(story, FEW_FILES * FILE_ROWS - 3);
        });
    }

    /** Old files' entries stay, so each later purge must find the rows that have been erased since in them too. */
    @ParameterizedTest
    @EnumSource
    void noValueStaysThroughRepeatedPurgesAndCrashes(Kind kind) {
        tell(kind.ordinal(), kind, FEW_FILES, story -> {
            Dice dice = story.cluster.world().dice();
            Set<Integer> erased = new HashSet<>();
            for (int round = 0; round < 6; round++) {
                List<Integer> ids = Stream.generate(() -> dice.nextInt(3 * FILE_ROWS))
                        .limit(2)
                        .distinct()
                        .toList();
                erased.addAll(ids);
                erase.accept(ids);
                if (round % 2 == 1) {
                    story.meanwhile(client -> client.execute(new Clean(0L, true)));
                    story.client.process().sleep(dice.millis(50, 1000));
                    Machine sequencer = story.cluster.sequencer();
                    sequencer.crash();
                    sequencer.restart();
                }
                story.await("a purge", () -> Client.succeeds(story::cleanAll));

                assertHasOnly(story, FEW_FILES * FILE_ROWS - erased.size());
            }
            assertThat(story.cluster.world().reached())
                    .containsAnyOf(RarePath.DEAD_ROWS_SIFTED, RarePath.EXPIRED_ROWS_SIFTED);
        });
    }

    @Test
    void aRowThatHasMovedAndThenDiesLeavesItsOldFilesEntriesToo() {
        tell(1, Kind.OWN, FEW_FILES, story -> {
            erase.accept(List.of(1));
            story.cleanAll();
            story.delete(2L);
            story.client.execute(new Compact(false));
            assertThat(story.state().filesAt(story.state().instant())).anyMatch(file -> file.deadRows() > 0);

            story.cleanAll();

            assertHasOnly(story, FEW_FILES * FILE_ROWS - 2);
        });
    }

    @Test
    void aSiftByAVectorThatHasBeenReplacedIsRefused() {
        tell(1, Kind.IMPORTED, FEW_FILES, story -> {
            erase.accept(List.of(1));
            Slice vector = story.state().file(0).vector().slice();
            Hold rewrite = story.hold(Story.workerStores(".run"));
            CompletableFuture<?> purge = story.meanwhile(client -> client.execute(new Clean(0L, true)));
            story.reach(rewrite);
            TableState state = story.state();
            Index index = state.index("id");
            Function<Slice, RunSifted> by = used -> new RunSifted(
                    state.pins().lastKey(),
                    index.id(),
                    index.coverage().runs().firstKey(),
                    Map.of(),
                    Map.of(0L, new ErasedEntries(state.horizon(), 1, 0)),
                    Map.of(0L, used),
                    null);

            assertThat(by.apply(vector).decide(state)).isEqualTo(Verdict.RECORD);
            assertThatThrownBy(() -> by.apply(Twins.of(vector)).decide(state))
                    .hasMessageContaining("may still be read");

            rewrite.release();
            story.outcomeOf(purge);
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

    private void tell(long seed, Kind kind, int files, Consumer<Story> script) {
        boolean followed = kind == Kind.FOLLOWED_WITH_COPY_ON_WRITE || kind == Kind.FOLLOWED_WITH_DELETES;
        Schema schema = Story.schema(followed ? List.of() : List.of("id"), "id long", "part long", "name string");
        Cluster cluster = new Cluster(new World(seed, null), schema, Retention.DEFAULT, IN_SMALL);
        cluster.makeNodesQuick();
        Story.tell(cluster, 1, story -> {
            if (followed) {
                follow(story, kind, files);
            } else {
                takeIn(story, schema, kind, files);
            }
            story.build(Layout.HASH, "id");
            story.build(Layout.SORTED, "name");
            nextId = 100;
            script.accept(story);
        });
    }

    private void takeIn(Story story, Schema schema, Kind kind, int files) {
        story.client.commit(story.client.newRequest(
                Stream.generate(() -> story.client.writeFile(schema, nextFile()))
                        .limit(files)
                        .toList(),
                false));
        erase = ids -> {
            story.delete(ids.stream().map(Long::valueOf).toArray());
            story.client.execute(new Compact(kind == Kind.OWN));
        };
    }

    private void follow(Story story, Kind kind, int files) {
        SourceWriter writer = new SourceWriter(story.cluster.source(), story.cluster.world(), this::nextFile);
        story.cluster.oracle().follow(story.cluster.source());
        IntStream.range(0, files).forEach(_ -> writer.appendForNow());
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
