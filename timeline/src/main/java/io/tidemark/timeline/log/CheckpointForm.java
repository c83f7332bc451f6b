package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.Tail;
import io.tidemark.timeline.state.TailCommit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The bytes of a checkpoint. A large one is divided into {@link CheckpointParts}, so that no array holds it, and its long
 * lists into slices, so that all cores can decode them. It leaves out the contents of {@link CheckpointPages}.
 *
 * <pre>
 * checkpoint = whole | divided | sliced
 * whole      = a {@link StoredForm} "TMCP", version 1 or 3, of a {@link Head}
 * divided    = an {@link Envelope} "TMCP", version 4, around a {@link StoredForm} "TMCM", version 1, of {@link Contents}
 * sliced     = an {@link Envelope} "TMCP", version 2, around: part(whole, with the lists empty) part(slice)*
 * slice      = a {@link StoredForm} "TMCS", version 1, of a {@link Slice}
 * part(x)    = length:u32le x
 * </pre>
 *
 * Only version 0.1.0 wrote {@code sliced}.
 *
 * @param sliceEntries the most entries of each list in a slice. A table with no more is written whole, if that fits a part.
 */
record CheckpointForm(int sliceEntries) {
    private static final Envelope DIVIDED = new Envelope("TMCP", 4);
    private static final StoredForm<Contents> CONTENTS = new StoredForm<>(new Envelope("TMCM", 1), Contents.class);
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
            return new Lists(state.files().loose(), state.tail().commits(), state.history(), state.snapshots());
        }

        int longest() {
            int inTail =
                    tail.values().stream().mapToInt(CheckpointForm::entriesOf).sum();
            return Math.max(Math.max(files.size(), inTail), Math.max(history.size(), snapshots.size()));
        }

        Head putInto(Head head) {
            TableState state = head.state();

            Tail keys = state.tail();
            return new Head(
                    head.slot(),
                    head.token(),
                    new TableState(
                            state.header(),
                            state.instant(),
                            state.horizon(),
                            state.leader(),
                            state.files().withLoose(files),
                            keys.withCommits(tail, keys.keyCount()),
                            state.indexes(),
                            state.pins(),
                            state.ledger(),
                            history,
                            snapshots,
                            state.following()));
        }
    }

    /** The names of the parts of the head, whose lists are empty if there are slices, and of each slice. */
    record Contents(List<String> head, List<List<String>> slices) {}

    /** Stores the parts, if it takes any, and returns the bytes that name them. It reads all back, one slice at a time. */
    byte[] encode(Head head, CheckpointParts parts, LongConsumer written) {
        Lists lists = Lists.of(head.state());
        if (lists.longest() <= sliceEntries) {
            List<byte[]> frame = new ArrayList<>();
            List<String> names = parts.writeIfLarge(head, "head", written, frame::add);
            if (names.isEmpty()) {
                byte[] whole = WHOLE.envelope().seal(frame.getFirst());
                WHOLE.decode(whole, "a new checkpoint");
                return whole;
            }
            return DIVIDED.seal(CONTENTS.encode(new Contents(parts.readBack(names, WHOLE), List.of())));
        }
        List<List<String>> slices = new ArrayList<>();
        Iterator<DataFile> files = lists.files().values().iterator();
        Iterator<TailCommit> tail = lists.tail().values().iterator();
        Iterator<Event> history = lists.history().values().iterator();
        Iterator<Snapshot> snapshots = lists.snapshots().values().iterator();
        while (Stream.of(files, tail, history, snapshots).anyMatch(Iterator::hasNext)) {
            Slice slice = new Slice(
                    take(files, _ -> 1),
                    take(tail, CheckpointForm::entriesOf),
                    take(history, _ -> 1),
                    take(snapshots, _ -> 1));
            slices.add(parts.readBack(parts.write(slice, "slice" + slices.size(), written), SLICE));
        }
        List<String> rest = parts.readBack(parts.write(Lists.EMPTY.putInto(head), "head", written), WHOLE);
        return DIVIDED.seal(CONTENTS.encode(new Contents(rest, slices)));
    }

    static Head decode(byte[] sealed, String location, CheckpointParts parts, Scheduler scheduler) {
        Envelope version = Envelope.versionOf(sealed, SLICED, DIVIDED, WHOLE.envelope());
        if (version.equals(SLICED)) {
            return decodeSliced(SLICED.open(sealed, location), location, scheduler);
        }
        if (!version.equals(DIVIDED)) {
            return WHOLE.decode(sealed, location);
        }
        byte[] body = new byte[DIVIDED.open(sealed, location).remaining()];
        System.arraycopy(sealed, Envelope.HEADER_BYTES, body, 0, body.length);
        Contents contents = CONTENTS.decode(body, location);
        CompletableFuture<Head> rest = scheduler.fork(() -> parts.read(contents.head(), WHOLE));
        return contents.slices().isEmpty()
                ? scheduler.await(rest)
                : assemble(
                        rest,
                        scheduler.map(contents.slices(), PARALLEL_SLICES, names -> parts.read(names, SLICE)),
                        scheduler);
    }

    private static Head decodeSliced(ByteBuffer body, String location, Scheduler scheduler) {
        byte[] first = nextPart(body, location);
        CompletableFuture<Head> rest = scheduler.fork(() -> WHOLE.decode(first, location));
        List<byte[]> parts = new ArrayList<>();
        while (body.hasRemaining()) {
            parts.add(nextPart(body, location));
        }
        return assemble(rest, scheduler.map(parts, PARALLEL_SLICES, part -> SLICE.decode(part, location)), scheduler);
    }

    private static Head assemble(CompletableFuture<Head> rest, List<Slice> slices, Scheduler scheduler) {
        var files = scheduler.fork(() -> join(slices, Slice::files, DataFile::id));
        var tail = scheduler.fork(() -> join(slices, Slice::tail, TailCommit::instant));
        var history = scheduler.fork(() -> join(slices, Slice::history, Event::instant));
        var snapshots = join(slices, Slice::snapshots, Snapshot::instant);
        return new Lists(scheduler.await(files), scheduler.await(tail), scheduler.await(history), snapshots)
                .putInto(scheduler.await(rest));
    }

    /** An import is one commit, with a part for each of its files. */
    private static int entriesOf(TailCommit commit) {
        return Math.max(1, commit.parts().size());
    }

    private <T> List<T> take(Iterator<T> entries, ToIntFunction<T> weight) {
        List<T> taken = new ArrayList<>();
        for (int filled = 0; entries.hasNext() && filled < sliceEntries; filled += weight.applyAsInt(taken.getLast())) {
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
