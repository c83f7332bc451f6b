package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetReader;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;

/** A source that is replaced keeps its field ids whatever their new types, so today's columns may not fit its earlier files. */
record RetypedFile(ParquetFiles parquet, TableState state, String location) {
    boolean fitsNoLonger() {
        return state.retainedLives(location).filter(DataFile::removed).anyMatch(this::isMisfit);
    }

    private boolean isMisfit(DataFile file) {
        ParquetReader reader;
        try {
            reader = parquet.open(file.source());
        } catch (DamagedObjectException unreadable) {
            return false;
        }
        try {
            // With no rows to fetch, it only matches the columns to the footer.
            reader.fetch(state.schema().columns(), new int[0]);
            return false;
        } catch (DamagedObjectException misfit) {
            return true;
        }
    }
}
