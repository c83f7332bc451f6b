package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.TAGGED;
import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Compact;
import io.tidemark.engine.lookup.Condition;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.format.part.PartKind;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Reply;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Races between a build and writers or upkeep that other systems have lost. See journal/decisions/faults-of-other-systems.md. */
@Tag("slow")
class RaceReportsTest {
    enum Replacement {
        UPSERT,
        DELETE_AND_INSERT,
        REGISTERED_FILE,
        UPSERT_AND_COMPACTION
    }

    @Test
    void report01CleanupDeletesAFileBeforeTheBackfillReadsIt() {
        Story.tell(TAGGED, story -> {
            String file = story.fileOf(story.write(row(1, "a"), row(2, "a")));
            Hold builder = story.hold(Story.workerReads(file));
            story.plan(Layout.SORTED, "tag");
            story.reach(builder);

            story.write(row(1, "b"));
            story.compact();
            story.cleanAll();
            assertThat(story.cluster.stores(file)).isFalse();
            assertThat(story.state().index("tag").building()).isTrue();
            builder.release();
            story.awaitIndexes();

            assertThat(story.equalTo("tag", "a")).containsExactly(2);
            assertThat(story.equalTo("tag", "b")).containsExactly(1);
        });
    }

    @Test
    void report01AMissingFileThatIsStillRetainedFailsTheBuild() {
        Story.tell(TAGGED, story -> {
            String file = story.fileOf(story.write(row(1, "a")));
            Hold builder = story.hold(Story.workerReads(file));
            story.plan(Layout.SORTED, "tag");
            story.reach(builder);
            story.cluster.oracle().allowToFail(story.state().index("tag").id());
            story.cluster.oracle().sabotage(file);
            builder.release();
            story.await("the build's end", () -> !story.state().index("tag").building());

            assertThatThrownBy(() -> story.equalTo("tag", "a"))
                    .hasMessageContainingAll("it has failed", file, "missing");
        });
    }

    @Test
    void report02AWritePreparedBeforeTheBuildCommitsAfterIt() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, "a"));
            Cargo prepared = story.upload(story.spec(), row(2, "a"));
            story.client.process().sleep(Duration.ofMinutes(2));
            story.build(Layout.SORTED, "tag");

            Hold debtPayer = story.hold(Story.workerStores(".run"));
            story.commit(prepared);
            Reply inDebt = story.read("tag", Condition.equalTo("a"), ReadOptions.LATEST);
            assertThat(inDebt.rows()).hasSize(2);
            assertThat(inDebt.stats().filesScanned()).isOne();
            debtPayer.release();
            story.awaitIndexes();

            assertThat(story.equalTo("tag", "a")).containsExactly(1, 2);
        });
    }

    @ParameterizedTest
    @EnumSource
    void report03AWriterThatHasNotSeenThePlanReplacesAFile(Replacement kind) {
        Story.tell(TAGGED, story -> {
            long first = story.write(row(1, "a"));
            TableSpec unaware = story.spec();
            Hold builder = story.hold(Story.workerStores(".run"));
            story.plan(Layout.SORTED, "tag");
            story.reach(builder);

            switch (kind) {
                case UPSERT, UPSERT_AND_COMPACTION -> story.commit(story.upload(unaware, row(1, "b")));
                case DELETE_AND_INSERT ->
                    story.commit(
                            story.client.upload(unaware, PartKind.DELETES, Collections.singletonList(row(1))),
                            story.upload(unaware, row(2, "b")));
                case REGISTERED_FILE ->
                    story.commit(story.client.writeFile(TAGGED, Collections.singletonList(row(1, "b"))));
            }
            if (kind == Replacement.UPSERT_AND_COMPACTION) {
                story.compact();
            }
            assertThat(story.state().index("tag").building()).isTrue();
            builder.release();
            story.awaitIndexes();

            assertThat(story.equalTo("tag", "a")).isEmpty();
            assertThat(story.equalTo("tag", "b")).hasSize(1);
            assertThat(story.equalToAt(first, "tag", "a")).containsExactly(1);
        });
    }

    @Test
    void report04AWriterWhoseSettingsLackTheIndexCommitsAgain() {
        Story.tell(TAGGED, story -> {
            TableSpec settings = story.spec();
            story.commit(story.upload(settings, row(1, "a")));
            story.build(Layout.SORTED, "tag");

            story.commit(story.upload(settings, row(2, "a")));
            assertThat(story.client.table().index("tag").ready()).isTrue();
            story.awaitIndexes();

            assertThat(story.equalTo("tag", "a")).containsExactly(1, 2);
        });
    }

    @Test
    void report05EntriesOfAWriteThatNeverCommittedSurviveAMerge() {
        Retention shortRequests = new Retention(3600, 10, 3600);
        Story.tell(1, TAGGED, shortRequests, Settings.DEFAULT, story -> {
            story.build(Layout.SORTED, "tag");
            long first = story.write(row(1, "old"));
            story.upload(story.spec(), row(1, "phantom"));
            List<String> abandoned = story.cluster.oracle().garbage().stream()
                    .filter(name -> name.contains("/uploads/"))
                    .toList();
            assertThat(abandoned).hasSize(2);

            story.merge("tag", i -> row(100 + i, "filler"));
            story.await("the rollback", () -> abandoned.stream().noneMatch(story.cluster::stores));

            for (long instant = first; instant <= story.client.table().instant() && instant < first + 30; instant++) {
                assertThat(story.equalToAt(instant, "tag", "phantom")).isEmpty();
                assertThat(story.equalToAt(instant, "tag", "old")).containsExactly(1);
            }
        });
    }

    @Test
    void report06AWriterDiesInMidCommitAndTwoThousandCommitsFollow() {
        Settings brisk = Settings.DEFAULT.with(Map.of("upkeep_millis", "1000"));
        Story.tell(1, TAGGED, new Retention(5, 86_400, 86_400), brisk, story -> {
            story.build(Layout.SORTED, "tag");
            Write doomed = story.request(story.upload(story.spec(), row(99, "t0")));
            Hold death = story.hold(call -> call.subject().equals("Commit"));
            story.meanwhile(writer -> writer.commit(doomed));
            story.reach(death);

            for (int i = 0; i < 2000; i++) {
                story.write(row(i % 10, "t" + i));
                story.client.process().sleep(Duration.ofMillis(50));
            }
            story.build(Layout.HASH, "id");
            story.client.process().sleep(Duration.ofSeconds(5));

            assertThat(story.state().index("tag").coverage().runs()).hasSizeLessThanOrEqualTo(20);
            assertThat(story.read("tag", Condition.equalTo("t1999"), ReadOptions.LATEST)
                            .stats()
                            .indexReads())
                    .isBetween(1L, 40L);
            assertThat(story.equalTo("tag", "t1999")).containsExactly(9);
            assertThat(story.equalTo("id", 3)).containsExactly(3);
            assertThat(story.equalTo("id", 99)).isEmpty();
        });
    }

    @ParameterizedTest
    @EnumSource
    void report07AWriterChangesAValueThatTheBuilderHasRead(Layout layout) {
        Story.tell(TAGGED, story -> {
            long before = story.write(row(1, "x1"));
            Hold builder = story.hold(Story.workerStores(".run"));
            story.plan(layout, "tag");
            story.reach(builder);
            story.write(row(1, "x2"));
            builder.release();
            story.awaitIndexes();

            assertThat(story.equalTo("tag", "x1")).isEmpty();
            assertThat(story.equalTo("tag", "x2")).containsExactly(1);
            assertThat(story.equalToAt(before, "tag", "x1")).containsExactly(1);
            assertThat(story.equalToAt(before, "tag", "x2")).isEmpty();
        });
    }

    @Test
    void report08CompactionMovesIndexedRows() {
        Story.tell(TAGGED, story -> {
            for (int first = 0; first < 12; first += 4) {
                story.write(row(first, "a"), row(first + 1, null), row(first + 2, "b"), row(first + 3, "c"));
            }
            story.build(Layout.SORTED, "tag");

            story.compact();
            assertThat(story.state().files().live().files()).isOne();
            assertThat(story.find("tag", new Condition.IsNull())).containsExactly(1, 5, 9);

            story.delete(0, 2, 3, 4, 6, 7, 8, 10);
            story.compact();
            assertThat(story.state().files().live().rows()).isEqualTo(4);
            assertThat(story.find("tag", new Condition.IsNull())).containsExactly(1, 5, 9);
        });
    }

    @ParameterizedTest
    @EnumSource
    void report09AMergeKeepsTheOldEntriesOfUpdatedRows(Layout layout) {
        Story.tell(TAGGED, story -> {
            story.write(IntStream.range(0, 50).mapToObj(id -> row(id, "A")).toArray(Object[][]::new));
            story.build(layout, "tag");
            story.write(IntStream.range(0, 25).mapToObj(id -> row(id, "B")).toArray(Object[][]::new));
            Runnable check = () -> {
                assertThat(story.equalTo("tag", "A"))
                        .isEqualTo(IntStream.range(25, 50).boxed().toList());
                assertThat(story.equalTo("tag", "B"))
                        .isEqualTo(IntStream.range(0, 25).boxed().toList());
            };

            check.run();
            story.merge("tag", i -> row(100 + i, "C"));
            check.run();
        });
    }

    @Test
    void report10ACompactionPlannedBeforeTheIndexCommitsAfterItIsReady() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, "a"));
            story.write(row(2, "a"), row(3, "b"));
            Hold compactor = story.hold(Story.workerStores(".parquet"));
            CompletableFuture<Long> compaction = story.meanwhile(operator -> operator.execute(new Compact(false)));
            story.reach(compactor);
            story.build(Layout.SORTED, "tag");
            assertThat(story.equalTo("tag", "a")).containsExactly(1, 2);

            compactor.release();
            story.outcomeOf(compaction);
            assertThat(story.state().files().live().files()).isOne();
            assertThat(story.read("tag", Condition.equalTo("a"), ReadOptions.LATEST)
                            .rows())
                    .hasSize(2);
            story.awaitIndexes();
            assertThat(story.equalTo("tag", "a")).containsExactly(1, 2);
        });
    }

    @Test
    void aCompactionThatBeganBeforeThePlanBringsNoDebt() {
        Story.tell(TAGGED, story -> {
            story.write(row(1, "a"));
            story.write(row(2, "a"));
            Hold compactor = story.hold(Story.workerStores(".parquet"));
            CompletableFuture<Long> compaction = story.meanwhile(operator -> operator.execute(new Compact(false)));
            story.reach(compactor);
            story.build(Layout.SORTED, "tag");
            story.build(Layout.HASH, "id");
            long paidUp = story.state().instant();

            compactor.release();
            story.outcomeOf(compaction);

            assertThat(story.state().files().live().files()).isOne();
            assertThat(story.cluster
                            .oracle()
                            .anyStateSince(
                                    paidUp,
                                    state -> state.indexes().values().stream()
                                            .anyMatch(index ->
                                                    !index.coverage().debt().isEmpty())))
                    .as("debt at some instant")
                    .isFalse();
            assertThat(story.equalTo("tag", "a")).containsExactly(1, 2);
            assertThat(story.equalTo("id", 2)).containsExactly(2);
        });
    }

    @Test
    void report11ADeleteCommitsWhileItsRowIsBeingCompacted() {
        Story.tell(TAGGED, story -> {
            story.build(Layout.SORTED, "tag");
            long first = story.write(row(1, "a"), row(2, "a"));
            story.write(row(3, "a"));
            Hold compactor = story.hold(Story.workerStores(".parquet"));
            CompletableFuture<Long> compaction = story.meanwhile(operator -> operator.execute(new Compact(false)));
            story.reach(compactor);
            story.delete(2);
            story.write(row(4, "a"));
            compactor.release();
            story.outcomeOf(compaction);

            assertThat(story.state().filesAt(story.state().instant())).noneMatch(file -> file.addedAt() == first);
            assertThat(story.equalTo("tag", "a")).containsExactlyInAnyOrder(1, 3, 4);
            story.compact();
            assertThat(story.equalTo("tag", "a")).containsExactlyInAnyOrder(1, 3, 4);
        });
    }
}
