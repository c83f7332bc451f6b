package io.tidemark.timeline.change;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Files that others wrote get their block sums, and some their first digest, by file id. No answer changes. */
public record FilesSummed(long pin, Map<Long, Sums> files) implements Change {

    /**
     * @param digest that of the bytes which were summed, or null if their pages have checksums and were not read
     * @param etag set if the file had no digest. Only this version of it was looked at.
     */
    public record Sums(
            @Nullable String digest,
            String location,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String etag) {
        /** The file as it is if a repair has changed it meanwhile. */
        ParquetSource addedTo(ParquetSource file) {
            if (file.digest() != null) {
                return file.digest().equals(digest) ? file.withBlockSums(location) : file;
            }
            if (etag == null || !etag.equals(file.etag())) {
                return file;
            }
            return (digest == null ? file : file.withIdentity(etag, digest)).withBlockSums(location);
        }
    }

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.recordIf(!files.isEmpty(), state);
    }

    @Override
    public void apply(Draft draft) {
        files.forEach((id, sums) -> {
            if (draft.files.find(id) instanceof DataFile file) {
                draft.files = draft.files.replace(file.withSource(sums.addedTo(file.source())));
            }
        });
    }
}
