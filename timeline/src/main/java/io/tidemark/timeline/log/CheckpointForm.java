package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileSet;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.pcollections.TreePMap;

/**
 * The bytes of a checkpoint. A large table's long lists are cut into slices, so that all cores can decode them.
 *
 * <pre>
 * checkpoint = whole | sliced
 * whole      = a {@link StoredForm} "TMCP", version 1 or 3, of a {@link Head}
 * sliced     = an {@link Envelope} "TMCP", version 2, around: part(whole, with the lists empty) part(slice)*
 * slice      = a {@link StoredForm} "TMCS", version 1, of a {@link Slice}
 * part(x)    = length:u32le x
 * </pre>
 *
 * @param sliceEntries the most entries of each list in a slice. A table with no more is written whole.
 */
record CheckpointForm(int sliceEntries) {
    static final CheckpointForm DEFAULT = new CheckpointForm(20_000);

    private static final StoredForm<Head> WHOLE = new StoredForm<>(new Envelope("TMCP", 3), Head.class);
    private static final Envelope SLICED = new Envelope("TMCP", 2);
    private static final StoredForm<Slice> SLICE = new StoredForm<>(new Envelope("TMCS", 1), Slice.class);
    private static final int PARALLEL_SLICES = 8;

    record Slice(List<DataFile> files, List<TailCommit> tail, List<Event> history, List<Snapshot> snapshots) {}

    private record Lists(
            TreePMap<Long, DataFile> files,
            TreePMap<Long, TailCommit> tail,
            TreePMap<Long, Event> history,
            TreePMap<Long, Snapshot> snapshots) {
        static final Lists EMPTY = new Lists(TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), TreePMap.empty());

        static Lists of(TableState state) {
            return new Lists(state.files().byId(), state.tail().commits(), state.history(), state.snapshots());
        }

        int longest() {
            return Math.max(Math.max(files.size(), tail.size()), Math.max(history.size(), snapshots.size()));
        }

        Head putInto(Head head) {
            TableState state = head.state();
            FileSet set = state.files();
            Tail keys = state.tail();
            return new Head(
                    head.slot(),
                    head.token(),
                    new TableState(
                            state.header(),
                            state.instant(),
                            state.horizon(),
                            state.leader(),
                            new FileSet(files, set.nextId(), set.live(), set.stored()),
                            keys.withCommits(tail, keys.keyCount()),
                            state.indexes(),
                            state.pins(),
                            state.ledger(),
                            history,
                            snapshots,
                            state.following()));
        }
    }

    byte[] encode(Head head) {
        Lists lists = Lists.of(head.state());
        if (lists.longest() <= sliceEntries) {
            return WHOLE.encode(head);
        }
        List<byte[]> parts = new ArrayList<>(List.of(WHOLE.encode(Lists.EMPTY.putInto(head))));
        Iterator<DataFile> files = lists.files().values().iterator();
        Iterator<TailCommit> tail = lists.tail().values().iterator();
        Iterator<Event> history = lists.history().values().iterator();
        Iterator<Snapshot> snapshots = lists.snapshots().values().iterator();
        for (int done = 0; done < lists.longest(); done += sliceEntries) {
            parts.add(SLICE.encode(new Slice(take(files), take(tail), take(history), take(snapshots))));
        }
        ByteBuffer body = ByteBuffer.allocate(parts.stream()
                        .mapToInt(part -> Integer.BYTES + part.length)
                        .sum())
                .order(ByteOrder.LITTLE_ENDIAN);
        parts.forEach(part -> body.putInt(part.length).put(part));
        return SLICED.seal(body.array());
    }

    static Head decode(byte[] sealed, String location, Scheduler scheduler) {
        if (!Envelope.versionOf(sealed, SLICED, WHOLE.envelope()).equals(SLICED)) {
            return WHOLE.decode(sealed, location);
        }
        ByteBuffer body = SLICED.open(sealed, location);
        byte[] first = nextPart(body, location);
        CompletableFuture<Head> rest = scheduler.fork(() -> WHOLE.decode(first, location));
        List<byte[]> parts = new ArrayList<>();
        while (body.hasRemaining()) {
            parts.add(nextPart(body, location));
        }
        List<Slice> slices = scheduler.map(parts, PARALLEL_SLICES, part -> SLICE.decode(part, location));
        var files = scheduler.fork(() -> join(slices, Slice::files, DataFile::id));
        var tail = scheduler.fork(() -> join(slices, Slice::tail, TailCommit::instant));
        var history = scheduler.fork(() -> join(slices, Slice::history, Event::instant));
        var snapshots = join(slices, Slice::snapshots, Snapshot::instant);
        return new Lists(scheduler.await(files), scheduler.await(tail), scheduler.await(history), snapshots)
                .putInto(scheduler.await(rest));
    }

    private <T> List<T> take(Iterator<T> entries) {
        List<T> taken = new ArrayList<>();
        while (entries.hasNext() && taken.size() < sliceEntries) {
            taken.add(entries.next());
        }
        return taken;
    }

    private static byte[] nextPart(ByteBuffer body, String location) {
        int length = body.remaining() < Integer.BYTES ? -1 : body.getInt();
        if (length < 0 || length > body.remaining()) {
            throw new DamagedObjectException(location, "one of its slices runs past its end");
        }
        byte[] part = new byte[length];
        body.get(part);
        return part;
    }

    private static <T> TreePMap<Long, T> join(
            List<Slice> slices, Function<Slice, List<T>> list, Function<T, Long> key) {
        TreeMap<Long, T> joined = new TreeMap<>();
        slices.forEach(slice -> list.apply(slice).forEach(entry -> joined.put(key.apply(entry), entry)));
        return TreePMap.fromSortedMap(joined);
    }
}
