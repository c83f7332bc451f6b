package io.tidemark.engine.follow;

import io.tidemark.engine.source.DeleteRule;
import io.tidemark.engine.source.SourceFile;
import org.jspecify.annotations.Nullable;

/** A delete file's part in one step of a round. */
public record Deletion(SourceFile file, int step, Role role) {
    public enum Role {
        ADDED,
        REMOVED,
        /** See {@link Difference#standing}. */
        STANDING
    }

    /** Where equality deletes apply. Null is everywhere. */
    @Nullable
    String partition() {
        return file.deletesEverywhere() ? null : file.provenance().partition();
    }

    boolean appliesTo(Target target, DeleteRule rule) {
        boolean together = switch (role) {
            case ADDED -> target.firstStep() <= step;
            case REMOVED -> target.firstStep() < step;
            case STANDING -> target.firstStep() == step;
        };
        return together
                && step < target.endStep()
                && rule.applies(file, target.file().source().location(), target.provenance());
    }
}
