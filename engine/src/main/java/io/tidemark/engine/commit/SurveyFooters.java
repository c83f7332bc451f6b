package io.tidemark.engine.commit;

import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Storage;
import io.tidemark.engine.task.Task;
import io.tidemark.format.parquet.SurveyedFiles;
import io.tidemark.format.parquet.TakeIn;
import java.util.List;

/** Reads some footers of a large import, before it is known how their fields map to the table's columns. */
public record SurveyFooters(String tableId, List<String> files, int parallelism) implements Task<SurveyedFiles> {
    /** Gives none if any file fails. The server then reads them itself, and so the caller hears its own verdict. */
    @Override
    public SurveyedFiles run(NodeContext node) {
        TakeIn takeIn = TakeIn.partOf(node.store(), true);
        try {
            survey(node.during(takeIn));
            return takeIn.surveysOf(files);
        } catch (TidemarkException unusable) {
            return SurveyedFiles.NONE;
        }
    }

    void survey(Storage taking) {
        taking.parquet().inspectForBuilds(tableId, files, file -> file, parallelism, taking.parquet()::outlineOf);
    }

    @Override
    public Class<SurveyedFiles> resultType() {
        return SurveyedFiles.class;
    }
}
