package io.tidemark.format.part;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.Shard;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a commit, as stored.
 *
 * @param data absent for deletes
 * @param keys absent on a table with no key
 * @param entries by index id: the shards of a run that covers {@code data}
 */
public record Part(@Nullable ParquetSource data, @Nullable KeysRef keys, Map<Long, List<Shard>> entries) {}
