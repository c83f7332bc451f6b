package io.tidemark.engine.cleanup;

import io.tidemark.engine.job.NamedObject;
import io.tidemark.format.part.TablePaths;
import java.util.Arrays;
import java.util.function.Function;

/**
 * The folders of a table. They decide what becomes of an object that is no {@link NamedObject}, and cleanup, purges and backups
 * each have a case for every one.
 */
public enum TableFolder {
    UPLOADS(TablePaths::uploads),
    WORK(TablePaths::work),
    INCOMING(TablePaths::incoming),
    ICEBERG(TablePaths::iceberg),
    PLANS(TablePaths::plans),
    MAPS(TablePaths::maps),
    AGES(TablePaths::ages),
    NAMES(TablePaths::names),
    RELEASED(TablePaths::released),
    /** Nothing deletes what lies here, and a purge names it. */
    UNKNOWN(_ -> "");

    private static final TableFolder[] ALL = values();

    @SuppressWarnings("ImmutableEnumChecker")
    private final Function<TablePaths, String> path;

    TableFolder(Function<TablePaths, String> path) {
        this.path = path;
    }

    public static TableFolder of(TablePaths paths, String location) {
        return Arrays.stream(ALL)
                .filter(folder -> location.startsWith(folder.path.apply(paths)))
                .findFirst()
                .orElseThrow();
    }

    /** Whether a backup holds its objects though no state names them. */
    public boolean isBackedUpWhole() {
        return switch (this) {
            case RELEASED -> true;
            case UPLOADS, WORK, INCOMING, ICEBERG, PLANS, MAPS, AGES, NAMES, UNKNOWN -> false;
        };
    }
}
