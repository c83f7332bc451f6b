package io.tidemark.timeline;

import io.tidemark.core.FeatureLevel;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.Run;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.change.FilesPacked;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Followed tables whose files have the paths and ETags of a real lake's. */
public final class LargeTables {
    private static final int FILES_PER_PARTITION = 5000;

    private static final SourceSnapshot SNAPSHOT = new SourceSnapshot(1, 0, 0, "append", "");

    private LargeTables() {}

    public static TableState empty() {
        TableState created = apply(TableState.UNBORN, new TableCreated(Fixtures.HEADER.atLevel(FeatureLevel.LEAST)));
        return apply(created, new FollowingBegun(new SourceName("lake", "db.events"), "uuid"));
    }

    /** Packed, and with two indexes that each have one run of all its files. */
    public static TableState of(int files, int pageFiles) {
        TableState state = empty();
        for (int from = 0; from < files; from += pageFiles) {
            int to = Math.min(files, from + pageFiles);
            state = apply(
                    state,
                    followed(
                            IntStream.range(from, to)
                                    .mapToObj(LargeTables::file)
                                    .toList(),
                            List.of()));
            state = apply(state, FilesPacked.of(state, from, to));
        }
        for (String column : List.of("id", "postcode")) {
            state = apply(state, new IndexPlanned(column, column, List.of(column), null, 0));
            Index index = state.index(column);
            Run run = Fixtures.run(LongStream.range(0, files).toArray());
            state = state.with(
                    state.files(),
                    state.indexes().plus(index.id(), index.with(index.coverage().plus(run, 0))));
        }
        return state;
    }

    public static SnapshotsFollowed.Added file(int number) {
        SplittableRandom random = new SplittableRandom(number);
        String day = LocalDate.ofEpochDay(20_000 + number / FILES_PER_PARTITION).toString();
        String location = "s3://parcelworth-lake/warehouse/db/events/data/day=" + day + "/"
                + (10_000 + random.nextInt(200)) + "-" + random.nextInt(20_000) + "-"
                + new UUID(random.nextLong(), random.nextLong()) + "-0-00001.parquet";
        String etag =
                HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong());
        return new SnapshotsFollowed.Added(
                new ParquetSource(
                        location,
                        random.nextLong(600_000_000),
                        etag,
                        random.nextInt(60_000),
                        random.nextInt(),
                        1 + random.nextInt(130_000),
                        new Binding(true, Map.of(3, day))),
                new Provenance(number / 100, "0/" + day));
    }

    public static Change followed(List<SnapshotsFollowed.Added> added, List<Long> removed) {
        return new SnapshotsFollowed(List.of(new SnapshotsFollowed.Step(SNAPSHOT, 0, added, removed)), null);
    }

    public static TableState apply(TableState state, Change change) {
        StateMachine.decide(state, change);
        return StateMachine.apply(state, change, 0);
    }

    public static TableState expire(TableState state, long id) {
        TableState removed = apply(state, followed(List.of(), List.of(id)));
        return apply(removed, new Cleaned(removed.instant(), 0, List.of(id), List.of()));
    }
}
