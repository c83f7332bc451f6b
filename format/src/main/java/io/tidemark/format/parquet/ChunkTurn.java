package io.tidemark.format.parquet;

import io.tidemark.core.Allowance;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.HeapGate;
import io.tidemark.core.HeapLimit;
import io.tidemark.core.NoRoomException;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.page.LongPage;
import io.tidemark.format.parquet.read.ChunkValues;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One chunk's turn at the {@link HeapGate}. No footer gives the size of pages, so a reader that meets larger ones than it
 * reserved for gives its turn up, and starts again. It reads them a block at a time if they allow it, and otherwise
 * with a share that holds them.
 */
final class ChunkTurn implements Allowance {
    /** Enough for the pages of most writers, however long the chunk is. */
    private static final long USUAL_BYTES = 16 << 20;

    /** Stored, decompressed, as a dictionary and decoded. */
    private static final int COPIES_OF_A_PAGE = 4;

    private final StoredFile file;

    private final long share;
    private long taken;

    private ChunkTurn(StoredFile file, long share) {
        this.file = file;

        this.share = share;
    }

    /** As {@link ChunkValues#visit}, but the visitor may see a value more than once. */
    static BitSet visit(
            StoredFile file, Chunk chunk, long uncompressedBytes, Scheduler scheduler, ChunkValues.Visitor visitor) {
        Function<Allowance, @Nullable BitSet> whole = memory -> ChunkValues.visit(file, chunk, memory, visitor);
        ChunkTurn turn = new ChunkTurn(file, Math.min(USUAL_BYTES, COPIES_OF_A_PAGE * uncompressedBytes));
        BitSet levels = turn.run(scheduler, whole);
        if (levels == null) {
            levels = new ChunkTurn(file, USUAL_BYTES)
                    .run(
                            scheduler,
                            memory -> LongPage.visitAll(
                                    file, chunk, memory, (bytes, length) -> visitor.visit(bytes, 0, length)));
        }
        while (levels == null) {
            turn = new ChunkTurn(file, COPIES_OF_A_PAGE * turn.taken);
            levels = turn.run(scheduler, whole);
        }
        return levels;
    }

    /** Null if the share was too small. */
    private @Nullable BitSet run(Scheduler scheduler, Function<Allowance, @Nullable BitSet> reading) {
        try {
            return HeapGate.during(
                            scheduler,
                            Math.min(share, HeapLimit.MOST_BYTES),
                            "the pages of " + file.location(),
                            () -> Optional.ofNullable(reading.apply(this)))
                    .orElse(null);
        } catch (NoRoomException e) {
            if (!isOutgrown()) {
                throw e;
            }
            return null;
        }
    }

    private boolean isOutgrown() {
        return taken > Math.max(USUAL_BYTES, share);
    }

    @Override
    public void take(long bytes) {

        taken += bytes;
        if (isOutgrown()) {
            throw new NoRoomException(ErrorCode.UNAVAILABLE, "The pages are larger than the reader's share");
        }
        file.limitOfPages().check(taken);
    }
}
