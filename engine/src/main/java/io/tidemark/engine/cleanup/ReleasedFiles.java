package io.tidemark.engine.cleanup;

import io.tidemark.core.Envelope;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.format.part.TablePaths;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Remembers the files outside the store that compaction has replaced. They are their owner's to delete, and hold
 * erased rows until then. There is no end to them, so they are kept beside the table's state and not in it.
 *
 * <pre>released/FIRST-ID = envelope("TMRF", 1, smile({"files": [{"location", "deadRows"}]}))</pre>
 */
record ReleasedFiles(NodeContext node, TablePaths paths) {
    private static final Envelope FORMAT = new Envelope("TMRF", 1);

    /** @param deadRows when it was replaced. On a keyed table, others may have died since. */
    record Released(String location, int deadRows) {}

    record Stored(List<Released> files) {}

    /** Call it before the record that makes the state forget them. */
    void add(TableState state, List<DataFile> expiring) {
        List<Released> files = expiring.stream()
                .filter(file -> file.source().outsideStore() && mayHoldErasedRows(state, file))
                .map(file -> new Released(file.source().location(), file.deadRows()))
                .toList();
        if (!files.isEmpty()) {
            String name = String.format(
                    Locale.ROOT,
                    "%016d-%s",
                    expiring.getFirst().id(),
                    node.scheduler().uniqueName());
            node.store().put(paths.released() + name, FORMAT.seal(Smile.write(new Stored(files))));
        }
    }

    static boolean mayHoldErasedRows(TableState state, DataFile replaced) {
        return state.schema().keyed() || replaced.deadRows() > 0;
    }

    /** Those that still exist, oldest first. It reads one list at a time, and may give a file twice. */
    Stream<Released> remaining() {
        FileIdentity identity = new FileIdentity(node.store(), node.scheduler(), node.cache());
        return node.store().list(paths.released(), Integer.MAX_VALUE).stream().flatMap(list -> {
            ByteBuffer body = FORMAT.open(node.store().get(list.location()), list.location());
            byte[] bytes = new byte[body.remaining()];
            body.get(bytes);
            List<Released> files = Smile.read(bytes, Stored.class).files();
            Set<String> present = ConcurrentHashMap.newKeySet();
            present.addAll(identity.find(
                            files.stream().map(Released::location).toList(), denial -> present.add(denial.location()))
                    .keySet());
            return files.stream().filter(file -> present.contains(file.location()));
        });
    }
}
