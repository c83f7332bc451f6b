package io.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.NoRoomException;
import io.tidemark.engine.command.SequencerRequest;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.rpc.Failure;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.format.fuzz.Damage;
import io.tidemark.format.fuzz.Fuzz;
import io.tidemark.format.run.MergePlan;
import io.tidemark.format.run.RangeMerge;
import io.tidemark.format.run.Run;
import io.tidemark.store.FolderStore;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Head;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.StoredRun;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The stored tables' slots, checkpoints and pages of files, and messages between nodes. See {@link Fuzz}. */
@Tag("slow")
class RecordsFuzzTest {
    /** @param objects those that loading reads */
    private record Log(MemoryStore store, String tableId, List<String> objects) {
        Head load() {
            return new Timeline(new TableLog(store, tableId), Fuzz.INLINE).fresh();
        }

        JsonNode state() {
            return Smile.read(Smile.write(load()), JsonNode.class);
        }
    }

    @Test
    void aDamagedLogGivesTheSameStateOrReportsDamage() throws InterruptedException {
        List<Log> logs = List.of(
                stored("format-1", "checkpoints/"),
                stored("format-6", "checkpoints/"),
                stored("format-8", "checkpoints/"),
                stored("format-8", "pages/"),
                stored("format-1", "slots/"),
                stored("format-6", "slots/"),
                stored("format-8", "slots/"),
                divided("checkpoints/"),
                divided("pages/"));
        List<JsonNode> states = logs.stream().map(Log::state).toList();
        Fuzz.run("logs", 400, (fuzz, random) -> {
            Log log = Fuzz.any(logs, random);
            String location = Fuzz.any(log.objects, random);
            byte[] sound = log.store.get(location);
            try {
                if (random.nextInt(5) == 0) {
                    log.store.put(location, Damage.of(sound, random));
                    // The slots stand in for a checkpoint, and give what an older one lacks.
                    fuzz.read(location, log::state)
                            .ifPresent(state -> assertThat(states).contains(state));
                } else {
                    log.store.put(location, Damage.behindChecksums(sound, random));
                    // A record that still makes sense by itself may show only in a later object.
                    fuzz.read(
                            error -> error instanceof DamagedObjectException
                                    || error.getMessage().contains("Upgrade"),
                            () -> {
                                Head head = log.load();
                                if (location.contains("/pages/")) {
                                    head.state()
                                            .files()
                                            .everyPage()
                                            .forEach(page -> IntStream.range(
                                                            0, page.files().count())
                                                    .forEach(page.files()::source));
                                }
                                return head;
                            });
                }
            } finally {
                log.store.put(location, sound);
            }
        });
    }

    @Test
    void aDamagedMessageIsDecodedOrRefused() throws InterruptedException {
        Map<Object, Class<?>> types = new LinkedHashMap<>();
        Commit commit = new Commit("request", List.of("part"), List.of(), true);
        types.put(commit, SequencerRequest.class);
        types.put(new Message.Forward("table", Smile.write(commit), "caller"), Message.class);
        types.put(new Message.Poll("worker", 7, 2, Set.of(1L), "url"), Message.class);
        types.put(new Message.Report("worker", 7, Result.of(() -> List.of(1, 2))), Message.class);
        types.put(new Message.RollCall(3, true, List.of(new Message.Asked("table", 9))), Message.class);
        types.put(
                new Message.Roll("life", false, true, List.of(new Message.End(1, 2, 3, List.of(new byte[40])))),
                Message.Roll.class);
        types.put(Result.of(Failure.of(new NoRoomException(ErrorCode.TOO_LARGE, "No room", "file"))), Result.class);
        for (Index index :
                stored("format-8", "checkpoints/").load().state().indexes().values()) {
            List<Run> runs = index.coverage().runs().values().stream()
                    .map(StoredRun::run)
                    .toList();
            types.put(MergePlan.ranges(runs, List.of()).getFirst(), RangeMerge.class);
        }
        types.forEach((message, type) ->
                assertThat(Smile.write(Smile.read(Smile.write(message), type))).isEqualTo(Smile.write(message)));
        List<Object> messages = List.copyOf(types.keySet());
        Fuzz.run("messages", 5_000, (fuzz, random) -> {
            Object message = Fuzz.any(messages, random);
            byte[] bytes = Damage.of(Smile.write(message), random);
            fuzz.read(
                    error -> error.code() == ErrorCode.INVALID,
                    () -> Optional.ofNullable(Smile.read(bytes, types.get(message))));
        });
    }

    private static Log stored(String format, String kind) {
        MemoryStore store = new MemoryStore();
        try (FolderStore folder =
                new FolderStore(Path.of("src/test/resources", format).toAbsolutePath())) {
            locations(folder, "log/").stream()
                    .filter(location -> !kind.equals("slots/") || !location.contains("/checkpoints/"))
                    .forEach(location -> store.put(location, folder.get(location)));
        }
        String tableId = locations(store, "log/").getFirst().split("/")[1];
        return new Log(store, tableId, locations(store, TableLog.folderOf(tableId) + kind));
    }

    /** With its checkpoint in parts, and its runs' lists of files in pages, as a large table has them. */
    private static Log divided(String kind) {
        Log log = stored("format-8", "slots/");
        new TableLog(log.store, log.tableId).writeCheckpoint(log.load(), 1);
        return new Log(log.store, log.tableId, locations(log.store, TableLog.folderOf(log.tableId) + kind));
    }

    private static List<String> locations(ObjectStore store, String folder) {
        return store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }
}
