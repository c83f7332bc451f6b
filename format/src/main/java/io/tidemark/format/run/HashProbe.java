package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.JobCosts;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.HashRange;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/** Looks many hashes up in the shards of a hash run, by way of a worker's {@link IndexCopies}. */
public record HashProbe(ObjectStore store, Scheduler scheduler, ReadCache cache, IndexCopies copies) {
    private static final int PARALLEL_DIRECTORIES = 32;

    /** About 13 MB. Stretches begin at multiples of this, so most copies outlast a change of the worker's range. */
    private static final int STRETCH_BLOCKS = 1024;

    private static final int MOST_GAP_BLOCKS = 16;

    /** Takes an entry that has the hash with this index. It may come twice. */
    public interface Hits {
        void accept(int probe, long ordinal);
    }

    /** The probes of one stretch of blocks. */
    public interface Step {
        void run(Hits hits);
    }

    private record Blocks(ShardReader shard, int from, int to) {
        Slice slice() {
            return shard.slice().slice(shard.directory().start(from), shard.bytesOf(from, to));
        }

        /** The index of the first hash that may be here. */
        int firstProbe(long[] hashes) {
            long floor = HashCuts.hash(shard.directory().floor(from));
            return Search.first(0, hashes.length, i -> hashes[i] >= floor);
        }

        int endProbe(long[] hashes) {
            long ceiling = HashCuts.hash(shard.directory().floor(to));
            return Search.first(0, hashes.length, i -> hashes[i] > ceiling);
        }
    }

    /** The shards that may have hashes of the range. */
    public static List<ShardAddress> shardsIn(Run run, HashRange range) {
        return run.shards().stream()
                .filter(shard -> shard.entries() > 0
                        && HashCuts.hash(shard.first()) < range.to()
                        && HashCuts.hash(shard.last()) >= range.from())
                .map(Shard::address)
                .toList();
    }

    /**
     * Divides the probes into steps that can run side by side.
     *
     * @param kept holds all the hashes, and is all that is worth a copy
     * @param hashes ascend strictly
     */
    public List<Step> plan(List<ShardAddress> shards, HashRange kept, long[] hashes) {
        if (!shards.isEmpty()) {
            copies.noteProbed(shards.get(0).slice().location(), kept);
        }
        return plan(shards, kept, hashes, (stretch, hits) -> find(stretch, hashes, hits));
    }

    /** As {@link #plan}, but it makes no copy. Where it lacks one, it first tells how many requests that will take. */
    public List<Step> planWithoutCopying(
            List<ShardAddress> shards, HashRange kept, long[] hashes, IntConsumer beforeRequests) {
        return plan(shards, kept, hashes, (stretch, hits) -> {
            if (!findAtHand(stretch, hashes, hits)) {
                List<Blocks> reads = readsFor(stretch, hashes);
                beforeRequests.accept(reads.size());
                reads.forEach(blocks -> findInStore(blocks, hashes, hits));
            }
        });
    }

    private List<Step> plan(List<ShardAddress> shards, HashRange kept, long[] hashes, BiConsumer<Blocks, Hits> find) {
        List<Step> steps = new ArrayList<>();
        for (ShardReader shard : scheduler.map(
                shards,
                PARALLEL_DIRECTORIES,
                address -> ShardReader.open(store, cache, RunLimits.DEFAULT, Layout.HASH, address))) {
            int end = endBlock(shard, kept.to() - 1);
            for (int from = firstBlock(shard, kept.from()), to; from < end; from = to) {
                to = Math.min(end, (from / STRETCH_BLOCKS + 1) * STRETCH_BLOCKS);
                Blocks stretch = new Blocks(shard, from, to);
                if (stretch.firstProbe(hashes) < stretch.endProbe(hashes)) {
                    steps.add(hits -> find.accept(stretch, hits));
                }
            }
        }
        return steps;
    }

    /** Returns false unless the blocks are in memory or copied. */
    private boolean findAtHand(Blocks stretch, long[] hashes, Hits hits) {
        if (stretch.shard().inMemory()) {
            findInStore(stretch, hashes, hits);
            return true;
        }
        IndexCopies.Copy copy = copies.find(stretch.slice());
        if (copy != null) {
            try {
                copy.pages()
                        .find(hashes, stretch.firstProbe(hashes), stretch.endProbe(hashes), copy.bytes()::read, hits);
                return true;
            } catch (IOException lost) {
                copies.drop(stretch.slice());
            }
        }
        return false;
    }

    /** The directory has the checksum that the log records, and it has those of the blocks. */
    private void checkInherited(Blocks stretch) {
        Slice slice = stretch.slice();
        Scratch.Kept inherited = copies.takeInherited(slice);
        if (inherited == null) {
            return;
        }
        boolean sound = false;
        try {
            byte[] bytes = new byte[(int) slice.length()];
            inherited.read(0, bytes, bytes.length);
            stretch.shard().chunkIn(stretch.from(), stretch.to(), bytes, 0);
            HashPages pages = new HashPages(bytes, stretch.shard().directory(), stretch.from(), stretch.to());
            copies.adopt(slice, new IndexCopies.Copy(pages, inherited));
            sound = true;
        } catch (IOException | DamagedObjectException | IndexOutOfBoundsException theStoreHasIt) {
            // It is copied again.
        } finally {
            if (!sound) {
                inherited.free();
                copies.drop(slice);
            }
        }
    }

    private void find(Blocks stretch, long[] hashes, Hits hits) {
        if (!stretch.shard().inMemory()) {
            checkInherited(stretch);
        }
        if (findAtHand(stretch, hashes, hits)) {
            return;
        }
        List<Blocks> reads = readsFor(stretch, hashes);
        if (!copies.claim(stretch.slice(), reads.stream().map(Blocks::slice).toList())) {
            reads.forEach(blocks -> findInStore(blocks, hashes, hits));
            return;
        }
        try {
            JobCosts.of("CopyKeyIndex", () -> {
                Loaded loaded = findInStore(stretch, hashes, hits);
                copies.keep(stretch.slice(), loaded.pages(), loaded.bytes());
                return loaded;
            });
        } catch (RuntimeException e) {
            copies.drop(stretch.slice());
            throw e;
        }
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Loaded(HashPages pages, byte[] bytes) {}

    private Loaded findInStore(Blocks blocks, long[] hashes, Hits hits) {
        Directory directory = blocks.shard().directory();
        ShardReader.Chunk chunk = blocks.shard().read(store, blocks.from(), blocks.to());
        byte[] bytes = blocks.shard().inMemory()
                ? Arrays.copyOfRange(chunk.bytes(), directory.start(blocks.from()), directory.start(blocks.to()))
                : chunk.bytes();
        HashPages pages;
        try {
            pages = new HashPages(bytes, directory, blocks.from(), blocks.to());
        } catch (IndexOutOfBoundsException e) {
            throw new DamagedObjectException(blocks.slice().location(), "one of its blocks is malformed", e);
        }
        try {
            pages.find(
                    hashes,
                    blocks.firstProbe(hashes),
                    blocks.endProbe(hashes),
                    Scratch.IN_HEAP.keep(bytes)::read,
                    hits);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Loaded(pages, bytes);
    }

    /** The blocks that can hold the hashes. Near ones share a request. */
    private static List<Blocks> readsFor(Blocks stretch, long[] hashes) {
        List<Blocks> reads = new ArrayList<>();
        for (int i = stretch.firstProbe(hashes), end = stretch.endProbe(hashes); i < end; ) {
            int from = Math.max(stretch.from(), firstBlock(stretch.shard(), hashes[i]));
            int to = Math.min(stretch.to(), endBlock(stretch.shard(), hashes[i]));
            if (!reads.isEmpty() && from <= reads.get(reads.size() - 1).to() + MOST_GAP_BLOCKS) {
                from = reads.remove(reads.size() - 1).from();
            }
            reads.add(new Blocks(stretch.shard(), from, to));
            i = Math.max(i + 1, new Blocks(stretch.shard(), to, stretch.to()).firstProbe(hashes));
        }
        return reads;
    }

    private static int firstBlock(ShardReader shard, long hash) {
        return shard.directory().firstBlockFrom(HashCuts.cut(hash, 0));
    }

    private static int endBlock(ShardReader shard, long hash) {
        Directory directory = shard.directory();
        return Search.first(0, directory.blocks(), block -> HashCuts.hash(directory.floor(block)) > hash);
    }
}
