package io.tidemark.engine.task;

import io.tidemark.format.run.Shard;
import java.util.List;

/** The result of a task that writes index entries. */
public record Shards(List<Shard> list) {}
