package io.tidemark.format.run;

import io.tidemark.core.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Streams blocks to the store, one object for each shard. Closing discards a shard that was not ended. */
final class ShardWriter implements BlockSink, AutoCloseable {
    private static final int MAX_BLOCK_BYTES = 512 << 20;
    private static final int MAX_FLOOR_BYTES = 1 << 20;

    /** A sorter yields a whole piece several times as fast as one connection sends it. */
    private static final int MOST_BYTES_AHEAD_OF_A_DISTANT_STORE = 96 << 20;

    /** To erase a row, a purge rewrites the shard that has it. Smaller ones would cost more in requests than that saves. */
    private static final int SHARDS_OF_A_LARGE_RUN = 512;

    /** Erasure's budget is for 200 million rows. A smaller run's purge may rewrite as many bytes, which saves its build puts. */
    private static final int LEAST_ENTRIES_OF_A_SHARD = 200_000_000 / SHARDS_OF_A_LARGE_RUN;

    /** Each holds its last bytes until the store has answered. */
    private static final int LEAST_SHARDS_ENDING = 4;

    private static final int MOST_BYTES_ENDING = 24 << 20;

    private record Open(WriteBehind upload, DirectoryBuilder directory) {}

    private final KeptPieces store;
    private final Scheduler scheduler;
    private final Supplier<String> newLocation;
    private final Layout layout;
    private final RunLimits limits;
    private final List<CompletableFuture<Shard>> shards = new ArrayList<>();
    private final RunUse use;
    private final boolean piece;
    private long mostEntries = Long.MAX_VALUE;
    private long openEntries;
    private @Nullable Open open;

    ShardWriter(
            KeptPieces store,
            Scheduler scheduler,
            Supplier<String> newLocation,
            Layout layout,
            RunLimits limits,
            RunUse use) {
        this.store = store;
        this.scheduler = scheduler;
        this.newLocation = newLocation;
        this.layout = layout;
        this.limits = use == RunUse.PIECE_OF_MANY ? limits.forLargeBackfill() : limits;
        this.use = use;
        this.piece = use != RunUse.FINAL;
    }

    /** For a part of a run that has about so many rows. */
    void cutForErasure(long runRows) {
        mostEntries = io.tidemark.core.Trace.on("large") ? Long.MAX_VALUE : Math.max(io.tidemark.core.Trace.on("small") ? 1 << 18 : LEAST_ENTRIES_OF_A_SHARD, runRows / SHARDS_OF_A_LARGE_RUN);
    }

    /** An encoder whose blocks come here. */
    BlockEncoder encoder() {
        // Moving a piece's bytes through a folder costs less than packing them.
        BlockEncoder encoder =
                BlockEncoder.of(layout, this, piece && store.distance().near() ? limits.with(null) : limits, piece);
        if (piece) {
            // Like pieces would begin their blocks at like keys, and a merge's window would hold a block of each or
            // none.
            encoder.shortenNextBlock(scheduler.random().nextDouble());
        }
        return encoder;
    }

    @Override
    public void accept(byte[] bytes, int length, int entries, Cut floor, Cut last) {
        scheduler.giveWay();
        if (open == null) {
            open = new Open(begin(), new DirectoryBuilder(layout, piece));
        }
        DirectoryBuilder directory = open.directory();
        open.upload().write(bytes, length);
        directory.add(bytes, length, entries, floor, last);
        openEntries += entries;
        if (openEntries >= mostEntries) {
            endShardInBackground();
        } else if (directory.blocks() >= limits.shardBlocks()
                || directory.blockBytes() >= MAX_BLOCK_BYTES
                || directory.floorBytes() >= MAX_FLOOR_BYTES) {
            endShard();
        }
    }

    private WriteBehind begin() {
        boolean near = store.distance().near();
        WriteBehind.Sent sent = switch (use) {
            case FINAL -> WriteBehind.Sent.RECYCLE;
            case PIECE -> store::keep;
            case PIECE_OF_MANY -> store::keepOnDisk;
        };
        int mostAhead = near ? 1 : MOST_BYTES_AHEAD_OF_A_DISTANT_STORE / limits.writeBytes();
        // No merge begins before the last piece is stored.
        return new WriteBehind(
                store,
                newLocation,
                scheduler,
                new WriteBehind.Sizes(limits.writeBytes(), mostAhead),
                sent,
                piece && !near ? store.putTimes() : null);
    }

    void endShard() {
        Open ending = takeOpen();
        if (ending != null) {
            shards.add(CompletableFuture.completedFuture(finish(ending)));
        }
    }

    private void endShardInBackground() {
        Open ending = Objects.requireNonNull(takeOpen());
        int atOnce = Math.max(
                LEAST_SHARDS_ENDING,
                MOST_BYTES_ENDING / Math.max(1 << 20, ending.directory().blockBytes()));
        shards.add(scheduler.fork(() -> finish(ending)));
        if (shards.size() > atOnce) {
            scheduler.await(shards.get(shards.size() - 1 - atOnce));
        }
    }

    private @Nullable Open takeOpen() {
        Open taken = open;
        open = null;
        openEntries = 0;
        return taken;
    }

    private static Shard finish(Open ending) {
        try (WriteBehind upload = ending.upload()) {
            byte[] sealed = ending.directory().seal();
            upload.write(sealed, sealed.length);
            String location = upload.finish();
            long length = (long) ending.directory().blockBytes() + sealed.length;
            return ShardRecords.of(Directory.parse(sealed, length, location), location, 0);
        }
    }

    /** Returns once they are stored. */
    List<Shard> shards() {
        return shards.stream().map(scheduler::await).toList();
    }

    @Override
    public void close() {
        if (open != null) {
            open.upload().close();
            open = null;
        }
    }
}
