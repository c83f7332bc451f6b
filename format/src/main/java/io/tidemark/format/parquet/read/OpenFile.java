package io.tidemark.format.parquet.read;

import io.tidemark.core.Origin;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.footer.Footer;
import io.tidemark.format.parquet.footer.StoredFile;

/** A file whose footer has been checked, and the means to read it. */
public record OpenFile(
        StoredFile stored,
        long size,
        Origin origin,
        Footer footer,
        FileEnd end,
        Scheduler scheduler,
        ReadCache cache) {}
