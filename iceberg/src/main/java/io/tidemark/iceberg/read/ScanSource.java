package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;

/** A table as {@link ScanPlanner} asks it for tasks. A token holds all that a part of a plan needs, so any server can answer it. */
interface ScanSource {
    /** @param filter what is left of the client's own for this file */
    record Task(DataFile file, List<DeleteFile> deletes, JsonNode filter) {}

    /** @param hidden the files whose partition the client must not see */
    record Page(List<Task> tasks, FlinkStop stop, Predicate<ContentFile<?>> hidden) {}

    /** A plan, or a part of one. */
    interface Part {
        /** How many tasks it has, or 0 if it cannot be split. */
        int size();

        /** More than 1 if making its tasks takes too long for one reply. Never more than its size. */
        default int leastPages() {
            return 0;
        }

        /** For one of that many parts, which are about as large and together have each task once. */
        ObjectNode token(int part, int parts);

        /** Throws if the client would get wrong rows from it. */
        Page page();
    }

    /** A plan that is complete as it is. */
    record Whole(Supplier<Page> made) implements Part {
        static final Whole EMPTY = new Whole(() -> new Page(List.of(), FlinkStop.NONE, _ -> false));

        @Override
        public int size() {
            return 0;
        }

        @Override
        public ObjectNode token(int part, int parts) {
            throw new IllegalStateException("A whole plan has no parts");
        }

        @Override
        public Page page() {
            return made.get();
        }
    }

    TableState state();

    /** How many tasks a page may have, if its filter is short. */
    int pageFiles();

    ClientSchemas namesIn(JsonNode requestOrToken);

    PartitionSpec spec(int id);

    int specWithNoFields();

    String uuid();

    /** It is -1 for an empty table. */
    long currentSnapshotId();

    /** Whether the client can be expected to read a file in our store. */
    boolean mayNameOurFiles();

    Part plan(JsonNode request);

    Part resume(ObjectNode token);
}
