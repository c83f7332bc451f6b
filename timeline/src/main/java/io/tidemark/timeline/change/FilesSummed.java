package io.tidemark.timeline.change;

import io.tidemark.core.Since;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Map;

/** Large files that others wrote get their block sums, by file id. No answer changes. */
@Since(FilesSummed.FEATURE_LEVEL)
public record FilesSummed(long pin, Map<Long, Sums> files) implements Change {
    public static final int FEATURE_LEVEL = 3;

    /** @param digest that of the bytes which were summed */
    public record Sums(String digest, String location) {}

    @Override
    public Verdict decide(TableState state) {
        Checks.pin(state, pin);
        return Verdict.recordIf(!files.isEmpty(), state);
    }

    @Override
    public void apply(Draft draft) {
        files.forEach((id, sums) -> {
            if (draft.files.find(id) instanceof DataFile file
                    && sums.digest().equals(file.source().digest())) {
                draft.files = draft.files.replace(file.withSource(file.source().withBlockSums(sums.location())));
            }
        });
    }
}
