package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.engine.cluster.server.SourceDoubts;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.3.0 read a followed file's own value where Iceberg's readers take its partition's. The sequencer binds such files again. Until
 * then the table's reads are refused, since a lookup by the right value would not come near them. The snapshots of those that the source has removed expire.
 */
final class MisboundFiles extends ChainedDoubts {
    /** A comparison holds those of one step in the sequencer's heap. */
    private static final int FILES_AT_ONCE = 20_000;

    private final Means means;

    /** Null until the first read has asked the source. */
    private volatile @Nullable Boolean any;

    MisboundFiles(Means means, SourceDoubts others) {
        super(others);
        this.means = means;
    }

    static void bindAgain(Leadership leadership) {
        TableState table = leadership.term().state();
        if (mayBeIn(table)) {
            SourceHead head = leadership
                    .term()
                    .node()
                    .sources()
                    .look(Objects.requireNonNull(table.following()).source());
            Groups.ofSize(
                            suspects(table, head, table.filesAt(table.instant()))
                                    .map(DataFile::id)
                                    .toList(),
                            FILES_AT_ONCE)
                    .forEach(ids -> leadership.follower().bindAgain(Set.copyOf(ids)));
            // Afterwards, since the source may remove a file before it is compared.
            TableState bound = leadership.term().state();
            Set<Long> uncompared =
                    suspects(bound, head, removedIn(bound)).map(DataFile::id).collect(Collectors.toSet());
            if (!uncompared.isEmpty()) {
                leadership.follower().retake(uncompared);
            }
        }
    }

    private static boolean mayBeIn(TableState table) {
        return table.header().level() < AllMigrations.SEARCHED_LEVEL
                && table.following() instanceof Following following
                && !following.source().delta()
                && firstSoundInstant(table) > 0;
    }

    /** No node of 0.3.0 ran once the table's ids were derived. */
    private static long firstSoundInstant(TableState table) {
        return HeaderNote.IDS_DERIVED_FROM.in(table.header()).orElse(Long.MAX_VALUE);
    }

    private static Stream<DataFile> removedIn(TableState table) {
        return table.retainedFiles(FileQuery.removedThrough(table.instant()))
                .filter(file -> file.removedAt() > table.horizon());
    }

    /** Release 0.4.0 has seen to the files with no field ids. */
    private static Stream<DataFile> suspects(TableState table, SourceHead head, Stream<DataFile> files) {
        Set<Integer> partitioned = head.columnsInPartitions();
        long sound = firstSoundInstant(table);
        return partitioned.isEmpty()
                ? Stream.empty()
                : files.filter(file -> file.addedAt() < sound
                        && file.source().binding().names() == null
                        && !file.source().binding().constants().keySet().containsAll(partitioned));
    }

    private boolean areIn(TableState table) {
        if (!mayBeIn(table)) {
            return false;
        }
        boolean found = Objects.requireNonNullElseGet(
                any,
                () -> suspects(table, means.look(), Stream.concat(table.filesAt(table.instant()), removedIn(table)))
                        .findAny()
                        .isPresent());
        any = found;
        if (found) {
            means.wakeTable();
        }
        return found;
    }

    @Override
    void requireNone(TableState table, long instant) {
        if (areIn(table)) {
            throw ErrorCode.UNAVAILABLE.error(
                    "Release 0.3.0 may have read wrong partition values from some files of table '"
                            + table.name()
                            + "'. It can be read once those have been checked, which begins when every node has been"
                            + " upgraded and the cluster is at feature level " + AllMigrations.SEARCHED_LEVEL + ".");
        }
    }

    @Override
    public boolean areRight(TableState state, long instant) {
        return !areIn(state) && super.areRight(state, instant);
    }
}
