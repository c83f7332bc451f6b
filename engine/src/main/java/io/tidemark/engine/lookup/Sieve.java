package io.tidemark.engine.lookup;

import io.tidemark.core.ReadRoom;
import io.tidemark.format.parquet.ParquetReader;
import org.roaringbitmap.RoaringBitmap;

/** Picks a file's rows for a scan, on any thread. */
public interface Sieve {
    /** The positions of the wanted rows. It must not fail on an unreadable value in a dead one. */
    RoaringBitmap wantedOf(ParquetReader file, int rows, RoaringBitmap dead, ReadRoom room);
}
