package io.tidemark.engine.lookup;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.StorageTask;
import io.tidemark.format.parquet.ParquetSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the map of a file's pages, if it needs one and has none. Every run writes the same bytes. False if the file cannot be read. */
public record MapPages(ParquetSource file, String location) implements StorageTask<Boolean> {
    private static final Logger LOG = LoggerFactory.getLogger(MapPages.class);

    @Override
    public Boolean run(Storage node) {
        try {
            node.parquet().storeMap(file, location);
            return true;
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            LOG.warn("No map was made of a file's pages. {}", e.getMessage());
            return false;
        }
    }

    @Override
    public Class<Boolean> resultType() {
        return Boolean.class;
    }
}
