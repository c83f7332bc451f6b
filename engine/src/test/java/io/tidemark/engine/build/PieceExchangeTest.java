package io.tidemark.engine.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.Allowance;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.Transport;
import io.tidemark.engine.task.Output;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.Cut;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import io.tidemark.timeline.log.Smile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PieceExchangeTest {
    private static final IndexSpec INDEX =
            new IndexSpec(1, Layout.HASH, List.of(new Column(1, "number", Type.Primitive.LONG, true)));
    private static final Output OUTPUT = new Output("tables/t/work/1-");
    private static final int ROWS = 300_000;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryStore store = new MemoryStore();
    private final CountingStore mergersStore = new CountingStore(store);
    private final AtomicInteger calls = new AtomicInteger();
    private final NodeContext keeper = worker("keeper", new CountingStore(store), request -> request);
    private final ParquetSource file = file();
    private final Shards piece = new IndexFiles(INDEX, List.of(file), IndexFiles.Purpose.PIECE, OUTPUT).run(keeper);

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aMergeReadsNothingFromTheStoreWhileTheKeeperAnswers() {
        List<Integer> merged = mergeAsking(request -> PieceExchange.answer(keeper, request, Allowance.CLAIMED));
        assertThat(mergersStore.count(RequestKind.READ).requests()).isZero();
        assertThat(merged).isEqualTo(mergeOn(keeper));
    }

    @Test
    void eachOtherWorkerIsGreetedOnceAndAFewAtATime() {
        keeper.pieces().notePresent(List.of("keeper", "a", "b", "c"));

        List<String> greeted = new ArrayList<>(keeper.pieces().takeStrangers(2));
        assertThat(greeted).hasSize(2);
        greeted.addAll(keeper.pieces().takeStrangers(2));

        assertThat(greeted).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(PieceExchange.answer(keeper, PieceReply.request(List.of()), Allowance.CLAIMED))
                .isEmpty();
    }

    @Test
    void aSilentKeeperIsAskedOnce() {
        assertThat(mergeAsking(_ -> {
                    throw ErrorCode.UNAVAILABLE.error("No reply in time");
                }))
                .isEqualTo(mergeOn(keeper));
        assertThat(calls).hasValue(1);
    }

    @Test
    void aKeeperThatHasRestartedIsAskedOnceForLargeSlicesAndOnceForTheDirectory() {
        NodeContext restarted = worker("keeper", new CountingStore(store), request -> request);
        assertThat(mergeAsking(request -> PieceExchange.answer(restarted, request, Allowance.CLAIMED)))
                .isEqualTo(mergeOn(keeper));
        assertThat(calls).hasValue(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandInReadsALostKeepersPieceOnceForAllMerges(boolean knownToBeGone) {
        CountingStore itsStore = new CountingStore(store);
        NodeContext standIn = worker("stand-in", itsStore, request -> request);
        NodeContext merger = worker("merger", mergersStore, request -> {
            if (calls.get() == 1 && !knownToBeGone) {
                throw ErrorCode.UNAVAILABLE.error("No reply in time");
            }
            return PieceExchange.answer(standIn, request, Allowance.CLAIMED);
        });
        merger.pieces().notePresent(knownToBeGone ? List.of("stand-in") : List.of("keeper", "stand-in"));
        long bytes = piece.list().getFirst().slice().length();

        readInSmallSlices(merger);

        assertThat(mergersStore.count(RequestKind.READ).requests()).isZero();
        assertThat(itsStore.count(RequestKind.READ).bytes()).isEqualTo(bytes);
        assertThat(itsStore.count(RequestKind.READ).requests()).isEqualTo(Math.ceilDiv(bytes, 32 << 10));
    }

    @Test
    void aStandInWithNoRoomLeavesThePiecesToTheMerges() {
        CountingStore itsStore = new CountingStore(store);
        NodeContext cramped = worker("keeper", itsStore, 64 << 10, request -> request);
        Slice whole = piece.list().getFirst().slice();
        List<Slice> scattered = LongStream.range(0, 1000)
                .mapToObj(i -> whole.slice(i % 30 * (32 << 10), 100))
                .toList();

        scattered.forEach(slice ->
                PieceExchange.answer(cramped, Smile.write(new PieceReply.Request(List.of(slice))), Allowance.CLAIMED));

        assertThat(itsStore.count(RequestKind.READ).bytes()).isBetween(1L, (64 << 10) + 4L * 100 * scattered.size());
    }

    @Test
    void allWorkersChooseTheSameStandInsAndSpreadThem() {
        List<String> present =
                IntStream.range(0, 20).mapToObj(i -> "worker-" + i).toList();
        NodeContext other = worker("other", mergersStore, request -> request);
        keeper.pieces().notePresent(present);
        other.pieces().notePresent(present.reversed());
        List<String> gone = IntStream.range(0, 20).mapToObj(i -> "gone-" + i).toList();

        assertThat(gone)
                .allMatch(url ->
                        keeper.pieces().standInFor(url).equals(other.pieces().standInFor(url)));
        assertThat(gone.stream().map(keeper.pieces()::standInFor).distinct()).hasSizeGreaterThan(8);
    }

    private void readInSmallSlices(NodeContext merger) {
        Slice whole = piece.list().getFirst().slice();
        for (long at = 0; at < whole.length(); at += 3000) {
            Slice slice = whole.slice(at, Math.min(3000, whole.length() - at));
            byte[] read =
                    PieceExchange.merge(merger, Map.of(whole.location(), "keeper"), (from, _) -> from.read(slice));
            assertThat(read).isEqualTo(store.read(slice));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aKeeperThatGivesWrongBytesIsLeftForTheStore(int firstWrongReply) {
        assertThat(mergeAsking(request -> {
                    byte[] bytes = PieceExchange.answer(keeper, request, Allowance.CLAIMED);
                    bytes[bytes.length / 2] ^= calls.get() >= firstWrongReply ? (byte) 1 : 0;
                    return bytes;
                }))
                .isEqualTo(mergeOn(keeper));
        assertThat(calls).hasValue(firstWrongReply);
    }

    @Test
    void aPieceThatIsWrongInTheStoreTooIsReported() {
        Slice slice = piece.list().getFirst().slice();
        byte[] damaged = store.read(slice);
        damaged[damaged.length / 2] ^= 1;
        store.put(slice.location(), damaged);
        assertThatThrownBy(() -> mergeAsking(this::answerFromTheStore))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining(slice.location());
    }

    @Test
    void aWorkerThatReachesNoKeeperStopsTryingFurtherOnes() {
        NodeContext cutOff = worker("merger", mergersStore, _ -> {
            throw ErrorCode.UNAVAILABLE.error("No reply in time");
        });
        Slice slice = piece.list().getFirst().slice().slice(0, 100);
        for (int i = 0; i < 500; i++) {
            byte[] read =
                    PieceExchange.merge(cutOff, Map.of(slice.location(), "keeper-" + i), (from, _) -> from.read(slice));
            assertThat(read).isEqualTo(store.read(slice));
        }
        assertThat(calls).hasValue(8);
    }

    @Test
    void aKeeperServesNothingButItsPieces() {
        Slice kept = piece.list().getFirst().slice();
        assertThat(List.of(
                        new Slice("file", 0, 4),
                        new Slice(kept.location(), -1, 4),
                        new Slice(kept.location(), 0, -1),
                        new Slice(kept.location(), 1, kept.length()),
                        new Slice(kept.location(), Long.MAX_VALUE, Long.MAX_VALUE)))
                .allSatisfy(slice -> assertThat(PieceExchange.answer(
                                keeper, Smile.write(new PieceReply.Request(List.of(slice))), Allowance.CLAIMED))
                        .containsExactly(0));
    }

    @Test
    void aMergeOfClippingsAsksAKeeperOnceForAllItsPiecesAndReadsNoDirectory() {
        List<Run> pieces = new ArrayList<>();
        Map<String, String> keepers = new HashMap<>();
        for (int i = 0; i < 5; i++) {
            List<Shard> shards = new IndexFiles(INDEX, List.of(file), IndexFiles.Purpose.PIECE_OF_MANY, OUTPUT)
                    .run(keeper)
                    .list();
            pieces.add(new Run(new long[] {i}, new int[] {ROWS}, shards));
            shards.forEach(shard -> keepers.put(shard.slice().location(), "keeper"));
        }
        List<Cut> cuts = MergePlan.cuts(Layout.HASH, pieces, 10);
        ClipPieces.Written clipped = new ClipPieces(
                        Layout.HASH, MergePlan.sources(pieces), keepers, cuts, List.of(2, 7), OUTPUT)
                .run(keeper);
        NodeContext merger =
                worker("merger", mergersStore, request -> PieceExchange.answer(keeper, request, Allowance.CLAIMED));

        Shards merged = new MergeClippings(
                        Layout.HASH, cuts.get(6), cuts.get(7), List.of(clipped.part(1)), OUTPUT, null, null)
                .run(merger);

        assertThat(calls).hasValue(1);
        assertThat(mergersStore.count(RequestKind.READ).requests()).isEqualTo(1);
        Shards expected = new MergeRange(
                        Layout.HASH, MergePlan.ranges(pieces, cuts).get(7), List.of(), List.of(), OUTPUT)
                .run(keeper);
        assertThat(merged.list())
                .extracting(Shard::checksum)
                .containsExactly(expected.list().getFirst().checksum());
    }

    @Test
    void losingATenthOfManyKeepersLeavesTheOthersInUse() {
        AtomicInteger asked = new AtomicInteger();
        NodeContext merger = worker("merger", mergersStore, request -> {
            if (asked.incrementAndGet() % 10 == 0) {
                throw ErrorCode.UNAVAILABLE.error("No reply in time");
            }
            return PieceExchange.answer(keeper, request, Allowance.CLAIMED);
        });
        Slice slice = piece.list().getFirst().slice().slice(0, 100);
        for (int i = 0; i < 200; i++) {
            PieceExchange.merge(merger, Map.of(slice.location(), "keeper-" + i), (from, _) -> from.read(slice));
        }

        assertThat(mergersStore.count(RequestKind.READ).requests()).isEqualTo(20);
    }

    private byte[] answerFromTheStore(byte[] request) {
        byte[] bytes = store.read(
                Smile.read(request, PieceReply.Request.class).slices().getFirst());
        return ByteBuffer.allocate(bytes.length + 1).put(bytes).put((byte) 1).array();
    }

    private List<Integer> mergeAsking(UnaryOperator<byte[]> peer) {
        return mergeOn(worker("merger", mergersStore, peer));
    }

    /** The checksums of the merged shards. */
    private List<Integer> mergeOn(NodeContext worker) {
        List<Run> pieces = List.of(new Run(new long[] {0}, new int[] {ROWS}, piece.list()));
        return MergePlan.ranges(pieces, MergePlan.cuts(Layout.HASH, pieces, 3)).stream()
                .flatMap(range -> new MergeRange(Layout.HASH, range, List.of(piece.keeper()), List.of(), OUTPUT)
                        .run(worker).list().stream())
                .map(Shard::checksum)
                .toList();
    }

    private NodeContext worker(String url, CountingStore itsStore, UnaryOperator<byte[]> peer) {
        return worker(url, itsStore, 1 << 24, peer);
    }

    private NodeContext worker(String url, CountingStore itsStore, long cacheBytes, UnaryOperator<byte[]> peer) {
        Transport transport = new Transport() {
            @Override
            public byte[] call(String server, byte[] message, Duration timeout) {
                throw new AssertionError("A task called a server");
            }

            @Override
            public byte[] askWorker(String worker, byte[] message, Duration timeout) {
                calls.incrementAndGet();
                return peer.apply(message);
            }
        };
        ReadCache cache = new ReadCache(scheduler, cacheBytes);
        return new NodeContext(scheduler, itsStore, cache, transport, new SimpleMeterRegistry(), Settings.DEFAULT)
                .reachableAt(url);
    }

    private ParquetSource file() {
        try (Upload upload = store.upload("file")) {
            ParquetWriter writer = new ParquetWriter(INDEX.columns(), upload);
            LongStream.range(0, ROWS).forEach(row -> writer.write(new Object[] {row}));
            ParquetSource file = writer.finish("file");
            upload.finish();
            return file;
        }
    }
}
