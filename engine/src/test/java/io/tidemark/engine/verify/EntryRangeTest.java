package io.tidemark.engine.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.PartEntries;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.Shard;
import io.tidemark.format.run.UnsortedShard;
import io.tidemark.store.Slice;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EntryRangeTest {
    private static final int ROWS = 1 << 13;

    /** Such a backlog builds up while there is no worker, which is also when a server verifies on its own. */
    @ParameterizedTest
    @EnumSource
    void theUnsortedRunsOfManyPartsAreDividedToo(Layout layout) {
        Random random = new Random(1);
        List<Run> runs =
                IntStream.range(0, 512).mapToObj(id -> part(id, layout, random)).toList();

        assertThat(EntryRange.ALL.divide(runs, false, 1 << 20)).hasSize(4);
    }

    /** Its keys ascend, and those of all parts have the same median. */
    private static Run part(long id, Layout layout, Random random) {
        ByteBuffer keys = ByteBuffer.allocate(ROWS * Integer.BYTES);
        for (int row = 0; row < ROWS; row++) {
            keys.putInt(10 * row + (row == ROWS / 2 ? 0 : random.nextInt(10)));
        }
        int[] offsets =
                IntStream.rangeClosed(0, ROWS).map(row -> row * Integer.BYTES).toArray();
        PartEntries entries = new PartEntries(layout);
        entries.add(new KeyBatch(keys.array(), offsets, ROWS));
        byte[] bytes = entries.finish();
        Shard shard = UnsortedShard.ofKeys(bytes, new Slice("part" + id, 0, bytes.length), layout, ROWS);
        return new Run(new long[] {id}, new int[] {ROWS}, List.of(shard));
    }
}
