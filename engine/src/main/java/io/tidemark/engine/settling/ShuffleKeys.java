package io.tidemark.engine.settling;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.engine.task.Output;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.engine.task.WritingTask;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.KeySetReader;
import io.tidemark.format.tail.Positions;
import io.tidemark.format.vector.DeleteLogShard;
import io.tidemark.format.vector.DeleteLogWriter;
import io.tidemark.store.Slice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first step of a round: reads some of its commits' keys, once for all workers, and divides them by hash. Of a key's writes
 * in one part only the last goes on, so a hot key cannot overfill its range.
 *
 * @param hashed what gives a key its hash; null for all of it
 */
@JsonTypeName("DealKeys")
public record ShuffleKeys(
        List<Stretch> stretches,
        int ranges,
        Output output,
        @Since(6) @Nullable KeyPart hashed) implements StorageTask<ShuffleKeys.Done>, WritingTask<ShuffleKeys.Done> {
    private static final int PARALLEL_READS = 32;

    /** Some keys of the window's part with this number. */
    record Stretch(
            int number,
            WriteWindow.Part part,
            KeysRef keys,
            int from,
            int to,
            @Since(6) @Nullable Positions ignored) {
        boolean ignores(int position) {
            return ignored != null && ignored.has(position);
        }
    }

    record Done(ShuffledRows writes, @JsonProperty("deaths") List<DeleteLogShard> deletes) {}

    @Override
    public Done run(Storage node) {
        long rows = stretches.stream()
                .mapToLong(stretch -> stretch.to() - stretch.from())
                .sum();
        return ShuffledRows.inTurn(node, rows, () -> deal(node));
    }

    private Done deal(Storage node) {
        KeySetReader keySets = Readers.of(node).keySets();
        DigestRows writes = DigestRows.join(
                        node.scheduler().map(stretches, PARALLEL_READS, stretch -> read(stretch, keySets)))
                .sorted();
        Map<Long, WriteWindow.Part> parts = new HashMap<>();
        stretches.forEach(stretch -> parts.put((long) stretch.number(), stretch.part()));
        DeleteLogWriter deletes = new DeleteLogWriter(node.store(), output.names(node, "deaths"));
        stretches.forEach(stretch -> logIgnored(stretch, deletes));
        DigestRows lasts = new DigestRows();
        for (int from = 0, to; from < writes.size(); from = to) {
            to = writes.endOfDigest(from);
            for (int write = from; write < to; write++) {
                long number = Address.fileId(writes.value(write));
                if (write + 1 == to || Address.fileId(writes.value(write + 1)) != number) {
                    lasts.add(writes, write, write + 1);
                } else if (parts.get(number) instanceof WriteWindow.Part part && part.newRows()) {
                    deletes.add(
                            Address.of(part.fileId(), Address.position(writes.value(write))),
                            part.instant(),
                            KeyDigest.NONE);
                }
            }
        }
        CompletableFuture<List<DeleteLogShard>> logged = node.scheduler().fork(deletes::finish);
        return new Done(
                ShuffledRows.write(lasts, ranges, node, output),
                node.scheduler().await(logged));
    }

    @Override
    public Stream<Slice> outputsIn(Done done) {
        return Stream.concat(done.writes().slices(), done.deletes().stream().map(DeleteLogShard::slice));
    }

    @Override
    public Class<Done> resultType() {
        return Done.class;
    }

    private static void logIgnored(Stretch stretch, DeleteLogWriter deletes) {
        if (stretch.ignored() != null && stretch.part().newRows()) {
            IntStream.range(stretch.from(), stretch.to())
                    .filter(stretch::ignores)
                    .forEach(position -> deletes.add(
                            Address.of(stretch.part().fileId(), position),
                            stretch.part().instant(),
                            KeyDigest.NONE));
        }
    }

    private DigestRows read(Stretch stretch, KeySetReader keySets) {
        DigestRows writes = new DigestRows();
        if (hashed != null) {
            keySets.forEachKey(
                    stretch.keys(),
                    stretch.from(),
                    stretch.to(),
                    (position, bytes, start, end) -> writes.add(
                            hashed.hashOf(bytes, start, end),
                            Address.of(stretch.number(), position),
                            KeyDigest.of(bytes, start, end)));
            return writes;
        }
        keySets.forEachDigest(stretch.keys(), stretch.from(), stretch.to(), (position, hash, digest) -> {
            if (!stretch.ignores(position)) {
                writes.add(hash, Address.of(stretch.number(), position), digest);
            }
        });
        return writes;
    }
}
