package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.FollowCommand;
import io.tidemark.format.part.HashPrefix;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.cluster.Client;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.source.ModelSource;
import io.tidemark.simulation.source.SourceWriter;
import io.tidemark.simulation.world.Hold;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.FilesStaged;
import io.tidemark.timeline.change.SourceCompared;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.state.FilePage;
import io.tidemark.timeline.state.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A page has two files here. */
class ManyFilesTest {
    private static final Schema PLAIN = Story.schema(List.of(), "id string", "leg long");
    private static final Settings SETTINGS =
            Settings.DEFAULT.with(Map.of("page_files", "2", "upkeep_millis", "86400000", "clean_millis", "86400000"));

    @Test
    void aTakeInGoesOnFromItsLastPageAndAppearsWhole() {
        tell(story -> {
            ModelSource source = story.cluster.source();
            SourceWriter writer =
                    new SourceWriter(source, story.cluster.world(), () -> List.<Object[]>of(row("a", 1L)));
            story.cluster.oracle().follow(source);
            IntStream.range(0, 20).forEach(_ -> writer.appendForNow());
            List<Integer> steps = new ArrayList<>();
            Set<Integer> sizes = new TreeSet<>();
            story.cluster.oracle().watch((change, after) -> {
                sizes.add(after.files().live().files());
                if (change instanceof FilesStaged step && steps.add(step.number()) && steps.size() == 8) {
                    story.cluster.world().after(Duration.ZERO, story.cluster.sequencer()::crash);
                    writer.appendForNow();
                }
            });

            story.await(
                    "the take-in",
                    () -> Client.succeeds(() -> story.client.execute(
                            new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID))));

            assertThat(steps).isEqualTo(IntStream.range(0, 10).boxed().toList());
            assertThat(sizes).containsExactly(0, 20, 21);
        });
    }

    @Test
    void aLongTakeInLeavesTimeToAskForABuildBeforeItsFirstComparison() {
        tell(story -> {
            ModelSource source = story.cluster.source();
            story.cluster.oracle().follow(source);
            new SourceWriter(source, story.cluster.world(), () -> List.<Object[]>of(row("a", 1L))).appendForNow();
            for (int reads = 0; reads < 100; reads++) {
                Hold slow =
                        story.cluster.faults().holdNext(call -> call.subject().startsWith("s3://lake/source/"));
                story.cluster.world().after(Duration.ofMinutes(16), slow::release);
            }
            List<Duration> comparisons = new ArrayList<>();
            story.cluster.oracle().watch((change, after) -> {
                if (change instanceof SourceCompared && after.files().live().files() > 0) {
                    comparisons.add(Duration.ofNanos(story.cluster.world().nanos()));
                }
            });
            long startNanos = story.cluster.world().nanos();

            FollowCommand follow = new FollowCommand.BeginFollowing(ModelSource.NAME, ModelSource.UUID);
            // The take-in outlasts this client's patience.
            assertThat(Client.succeeds(() -> story.client.execute(follow))).isFalse();
            story.client.process().sleep(Duration.ofMinutes(32));

            assertThat(comparisons.getFirst().minusNanos(startNanos)).isGreaterThan(Duration.ofMinutes(16 + 4));
        });
    }

    @Test
    void theRecordOfALargeImportNamesNoFileAndNoneCanBeImportedAgain() {
        tell(story -> {
            story.build(Layout.SORTED, "leg");
            List<Cargo> files = files(story, 12);
            List<Committed> commits = new ArrayList<>();
            story.cluster.oracle().watch((change, _) -> {
                if (change instanceof Committed commit) {
                    commits.add(commit);
                }
            });
            Write request = story.client.newRequest(files, false);

            long instant = story.client.commit(request);

            assertThat(commits.getFirst().parts()).isEmpty();
            assertThat(commits.getFirst().claim().files()).isEmpty();
            assertThat(story.client.commit(request)).isEqualTo(instant);
            assertThatThrownBy(() -> story.commit(files.get(5)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED)
                    .hasMessageContaining("at instant " + instant);
            story.awaitIndexes();
            assertThat(story.equalTo("leg", 5L)).containsExactly("5");
        });
    }

    @Test
    void aFileThatIsCommittedWhileALargeImportIsStagedCommitsOnce() {
        tell(story -> {
            List<Cargo> files = files(story, 12);
            Hold receipts = story.hold(call -> call.writes() && call.subject().endsWith(".receipts"));
            var large = story.meanwhile(other -> other.commit(other.newRequest(files, false)));
            story.reach(receipts);
            story.commit(files.get(5));
            receipts.release();

            assertThatThrownBy(() -> story.outcomeOf(large)).isInstanceOf(TidemarkException.class);
            assertThat(story.state().files().live().files()).isOne();
            story.await("the end of the intake", () -> story.state().files().intakes() == null);
        });
    }

    @Test
    void aCleanupLeavesNoPageWithThePathOfAnExpiredFile() {
        Story.tell(
                1,
                Story.schema(List.of("id"), "id string", "leg long"),
                Retention.DEFAULT,
                SETTINGS.with(Map.of("page_files", "16", "file_rows", "1")),
                story -> {
                    story.client.commit(story.client.newRequest(files(story, 20), false));
                    String gone = story.state().file(3).source().location();
                    story.cleanAll();
                    List<ObjectInfo> before = pages(story);
                    story.delete("3");
                    story.compact();

                    story.cleanAll();

                    assertThat(story.state()
                                    .files()
                                    .everyPage()
                                    .map(FilePage::files)
                                    .flatMap(page ->
                                            IntStream.range(0, page.count()).mapToObj(page::location)))
                            .hasSize(19)
                            .doesNotContain(gone);
                    assertThat(pages(story))
                            .hasSize(4)
                            .filteredOn(before::contains)
                            .hasSize(2);
                });
    }

    @Test
    void aRoundOfCleanupListsAStretchOfAHugeFolderAndAPurgeAllOfIt() {
        Story.tell(
                1,
                PLAIN,
                Retention.DEFAULT,
                SETTINGS.with(Map.of("page_files", "1", "file_rows", "1", "clean_millis", "3600000")),
                story -> {
                    IntStream.range(0, 70).forEach(i -> story.write(row("a", (long) i)));
                    story.await("pages", () -> story.state().files().pages().size() > 65);
                    List<String> strays = IntStream.range(0, 300)
                            .mapToObj(
                                    i -> HashPrefix.tagged(story.state().paths().workPrefix(1) + i + ".run"))
                            .toList();
                    strays.forEach(stray -> story.client.store().put(stray, new byte[1]));

                    story.client.execute(new Clean(null, false));
                    assertThat(strays).filteredOn(story.cluster::stores).hasSizeBetween(300 - 2 * 64, 300 - 64);

                    story.cleanAll();
                    assertThat(strays).noneMatch(story.cluster::stores);
                });
    }

    @Test
    void aRoundOfCleanupTakesEveryStretchOfALongFolder() {
        Story.tell(
                1,
                PLAIN,
                Retention.DEFAULT,
                SETTINGS.with(Map.of("page_files", "1", "task_rows", "1024", "clean_millis", "3600000")),
                story -> {
                    story.write(row("a", 1L));
                    List<String> strays = IntStream.range(0, 300)
                            .mapToObj(
                                    i -> HashPrefix.tagged(story.state().paths().workPrefix(1) + i + ".run"))
                            .toList();
                    strays.forEach(stray -> story.client.store().put(stray, new byte[1]));

                    story.client.execute(new Clean(null, false));

                    assertThat(strays).noneMatch(story.cluster::stores);
                });
    }

    @Test
    void aTakeoverReadsNoPageAndNoFile() {
        Story.tell(2, PLAIN, Retention.DEFAULT, SETTINGS, story -> {
            story.client.commit(story.client.newRequest(files(story, 40), false));
            story.cleanAll();
            assertThat(pages(story)).hasSizeGreaterThanOrEqualTo(20);
            story.cluster
                    .servers()
                    .forEach(server -> story.outcomeOf(
                            story.meanwhile(other -> other.through(server).table())));
            long epoch = story.state().leader().epoch();
            List<String> subjects = new ArrayList<>();
            story.hold(call -> !subjects.add(call.subject()));

            story.cluster.sequencer().crash();
            story.await("a successor", () -> story.state().leader().epoch() > epoch);
            story.client.process().sleep(Duration.ofSeconds(2));

            assertThat(subjects)
                    .anyMatch(subject -> subject.contains("-ballot-"))
                    .noneMatch(subject -> subject.contains("/pages/") || subject.endsWith(".parquet"));
        });
    }

    private static List<ObjectInfo> pages(Story story) {
        return story.client.store().list(TableLog.folderOf(story.state().id()) + "pages/", Integer.MAX_VALUE);
    }

    private static List<Cargo> files(Story story, int count) {
        return LongStream.range(0, count)
                .mapToObj(i ->
                        story.client.writeFile(story.state().schema(), List.<Object[]>of(row(String.valueOf(i), i))))
                .toList();
    }

    private static void tell(Consumer<Story> script) {
        Story.tell(1, PLAIN, Retention.DEFAULT, SETTINGS, script);
    }
}
