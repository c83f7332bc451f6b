package io.tidemark.timeline.change;

import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.Map;

/** Files taken in place have been read whole, and are the ones that were committed. No answer changes. */
public record FilesAccepted(Map<Long, Identity> files) implements Change {
    public record Identity(String etag, String digest) {}

    @Override
    public Verdict decide(TableState state) {
        return Verdict.recordIf(!files.isEmpty(), state);
    }

    @Override
    public void apply(Draft draft) {
        files.forEach((id, found) -> {
            if (draft.files.find(id) instanceof DataFile file) {
                draft.files =
                        draft.files.replace(file.withSource(file.source().withIdentity(found.etag(), found.digest())));
            }
        });
    }
}
