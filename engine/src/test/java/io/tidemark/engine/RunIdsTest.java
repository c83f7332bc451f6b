package io.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunIdsTest {
    private static final int FILES = 1000;
    private static final int PAGE_FILES = 50;

    private final Random random = new Random(1);
    private TableState state = TableState.UNBORN;

    @Test
    void aLargeRunIsJudgedAsIfEachOfItsFilesWereAsked() {
        for (int id = 0; id < FILES; id++) {
            ParquetSource source = new ParquetSource("file-" + id, 9, null, 1, 1, id + 1, Binding.BY_NAME);
            set(state.files().add(new DataFile(id, source, 0, id, DataFile.NOT_REMOVED, 0, null, false, id % 100 > 0)));
        }
        for (int from = 0; from < FILES - 2 * PAGE_FILES; from += PAGE_FILES + from % 3) {
            state = StateMachine.apply(state, FilesPacked.of(state, from, from + PAGE_FILES), 0);
        }
        long[] ids = LongStream.concat(LongStream.range(500, FILES + 5), LongStream.range(20, 400))
                .filter(id -> id % 7 > 0)
                .toArray();
        Run run = new Run(ids, Arrays.stream(ids).mapToInt(id -> (int) id + 1).toArray(), List.of());
        assertThat(RunIds.lastOf(run)).isEqualTo(FILES + 4);

        for (int step = 0; step < 400; step++) {
            assertThat(RunIds.deadRows(state, run))
                    .isEqualTo(Arrays.stream(ids)
                            .filter(id -> id < FILES && !state.retains(id))
                            .map(id -> id + 1)
                            .sum());
            assertThat(RunIds.filesOf(run, state, FileQuery.with(FileTrait.REMOVED)))
                    .containsExactlyInAnyOrderElementsOf(
                            filesOf(ids).filter(DataFile::removed).toList());
            assertThat(filesOf(RunIds.extremesOf(run, state))
                            .filter(file -> !file.upserted())
                            .mapToLong(DataFile::removedAt)
                            .max())
                    .isEqualTo(filesOf(ids)
                            .filter(file -> !file.upserted())
                            .mapToLong(DataFile::removedAt)
                            .max());
            if (state.file(random.nextBoolean() ? random.nextInt(FILES) : 100 * random.nextInt(10))
                    instanceof DataFile file) {
                set(
                        file.removed()
                                ? state.files().expire(file)
                                : state.files().remove(file.id(), random.nextInt(1, 3)));
            }
        }
        assertThat(RunIds.extremesOf(run, state)).hasSizeLessThan(5);
    }

    private Stream<DataFile> filesOf(long[] ids) {
        return Arrays.stream(ids).mapToObj(state::file).filter(Objects::nonNull);
    }

    private void set(FileSet files) {
        state = state.with(files, state.indexes());
    }
}
