package io.tidemark.format.parquet.identity;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads one file in whole blocks, and holds each against its {@link BlockSums sum}. */
public final class SummedFile extends ForwardingStore {
    private final BlockSums sums;

    private SummedFile(ObjectStore store, BlockSums sums) {
        super(store);
        this.sums = sums;
    }

    public static StoredFile of(StoredFile file, BlockSums sums) {
        return new StoredFile(new SummedFile(file.store(), sums), file.location(), file.etag());
    }

    /** What a read of this part takes from the store. */
    public static Slice asRead(StoredFile file, Slice part) {
        return file.store() instanceof SummedFile summed ? summed.sums.blocksOf(part) : part;
    }

    /** The sums of a file that has a digest, or nothing if its pages have their own. */
    public static Optional<BlockSums> sumsOf(StoredFile file, ParquetSource source, Footer footer) {
        String location = source.storedSums();
        if (location != null) {
            try {
                return Optional.of(BlockSums.decode(file.store().get(location), location, source));
            } catch (DamagedObjectException lost) {
                // The digest gives them again.
            } catch (StoreFault fault) {
                if (file.store().health().furtherStoreOf(location).isEmpty()
                        || fault.kind() == StoreFault.Kind.THROTTLED) {
                    throw fault;
                }
            }
        } else if (PageStream.hasChecksums(file, footer)) {
            return Optional.empty();
        }
        return Optional.of(BlockSums.take(file.store(), source)
                .orElseThrow(() -> new DamagedObjectException(source.location(), ContentDigest.MISMATCH)));
    }

    @Override
    public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
        Slice blocks = sums.blocksOf(slice);
        for (long done = 0; done < blocks.length(); done += sums.readBytes()) {
            Slice step = blocks.slice(done, Math.min(sums.readBytes(), blocks.length() - done));
            byte[] bytes = inner.read(step, etag);
            sums.check(step, bytes, 0);
            long from = Math.max(slice.offset(), step.offset());
            long to = Math.min(slice.offset() + slice.length(), step.offset() + step.length());
            System.arraycopy(
                    bytes, (int) (from - step.offset()), target, targetOffset + (int) (from - slice.offset()), (int)
                            (to - from));
        }
    }

    @Override
    public byte[] readPart(Slice extent, @Nullable String etag, long relativeOffset, long length, Scheduler scheduler) {
        return read(extent.slice(relativeOffset, length), etag);
    }

    @Override
    public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
        List<Slice> blocks = excerpt.parts().stream().map(sums::blocksOf).toList();
        List<ByteBuffer> read = inner.readParts(excerpt.withParts(blocks), scheduler);
        List<ByteBuffer> parts = new ArrayList<>();
        for (int i = 0; i < read.size(); i++) {
            Slice part = excerpt.parts().get(i);
            byte[] bytes = read.get(i).array();
            int start = read.get(i).position();
            sums.check(blocks.get(i), bytes, start);
            parts.add(ByteBuffer.wrap(
                    bytes, start + (int) (part.offset() - blocks.get(i).offset()), (int) part.length()));
        }
        return parts;
    }
}
