package io.tidemark.engine.follow;

import io.tidemark.engine.source.SourceFile;
import java.util.List;
import java.util.function.Consumer;

/**
 * A snapshot's entries, which may be too many to hold at once.
 *
 * @param files about how many data files it has
 * @param reader gives them to its argument, some at a time
 */
record Listing(long files, Consumer<Consumer<List<SourceFile>>> reader) {}
