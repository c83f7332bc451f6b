package io.tidemark.bench.traffic;

import java.util.function.LongSupplier;

/** The table that writers write to. */
public interface Destination {
    /** Writes a batch's files. The result commits them and returns the instant, and may be called again if it fails. */
    LongSupplier upload(int batch);
}
