package io.tidemark.format.run;

import io.tidemark.store.Slice;

/**
 * What a merge of one key range needs of one shard. With it the merge reads no directory, which matters when thousands of
 * tasks would each read those of thousands of pieces.
 *
 * @param blocks those that can hold entries of the range
 * @param directory as if the blocks were a shard of their own
 */
@SuppressWarnings("ArrayRecordComponent")
public record Clipping(Slice blocks, byte[] directory, Renumbering renumbering) {}
