package io.tidemark.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.bench.traffic.IndexKind;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectInfo;
import java.util.List;
import java.util.OptionalLong;

/** Checks that an index serves neither while it builds nor after an abort, and that the abort touches no data file. */
final class AbortCheck {
    private AbortCheck() {}

    static void run(Trial trial) {
        IndexKind kind = IndexKind.STATUS;
        List<ObjectInfo> before = trial.dataset().list(0, 1);
        // One row a second keeps it building.
        new IndexBuild(trial, List.of(kind), 1);
        requireNotReady(trial, kind);
        trial.table().index(kind.indexName()).abort();
        JsonNode aborted = trial.get("/indexes/" + kind.indexName());
        if (!aborted.path("state").asText().equals("failed")) {
            trial.judge().fault("An aborted index is not marked failed: " + aborted);
        }
        requireNotReady(trial, kind);
        trial.post("/clean");
        if (!trial.dataset().list(0, 1).equals(before)) {
            trial.judge().fault("An aborted build changed the data files");
        }
        trial.table().index(kind.indexName()).drop();
        trial.rig().console().say("Aborted a build: it never served, and the data files are as they were");
    }

    private static void requireNotReady(Trial trial, IndexKind kind) {
        try {
            trial.lookups(kind).ask(trial.questions().next(kind), OptionalLong.empty(), System.nanoTime());
            trial.judge().fault("An index that is not ready answered a lookup");
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.NOT_READY) {
                throw e;
            }
        }
    }
}
