package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.Era;
import io.tidemark.store.PrivateFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes on a server's own disk, which one thread writes with no sync. They count only in the era in which they were taken.
 *
 * <pre>
 * DIR/slots/ERA-TABLE = envelope("TMSN", 1, slot:i64le)
 * </pre>
 */
public final class FolderSlotNotes implements SlotNotes {
    private static final Logger LOG = LoggerFactory.getLogger(FolderSlotNotes.class);
    private static final Envelope FORMAT = new Envelope("TMSN", 1);

    private final Path folder;
    private final String prefix;
    private final Scheduler scheduler;
    private Map<String, Long> unwritten = new HashMap<>();
    private boolean writing;

    public FolderSlotNotes(Path dir, Era era, Scheduler scheduler) {
        this.folder = dir.resolve("slots");
        this.prefix = era.id() + "-";
        this.scheduler = scheduler;
        scheduler.start(this::deleteThoseOfOtherEras);
    }

    @Override
    public long highest(String tableId) {
        Path file = fileOf(tableId);
        try {
            return FORMAT.open(Files.readAllBytes(file), file.toString()).getLong();
        } catch (IOException | DamagedObjectException none) {
            return 0;
        }
    }

    @Override
    public void note(String tableId, long slot) {
        synchronized (this) {
            unwritten.merge(tableId, slot, (earlier, later) -> later == 0 ? 0 : Math.max(earlier, later));
            if (writing) {
                return;
            }
            writing = true;
        }
        scheduler.start(() -> {
            for (Map<String, Long> next = takeUnwritten(); !next.isEmpty(); next = takeUnwritten()) {
                next.forEach(this::write);
            }
        });
    }

    private synchronized Map<String, Long> takeUnwritten() {
        Map<String, Long> taken = unwritten;
        unwritten = new HashMap<>();
        writing = !taken.isEmpty();
        return taken;
    }

    /** In place, so that a kill leaves the old note or the new one. */
    private void write(String tableId, long slot) {
        try {
            if (slot == 0) {
                Files.deleteIfExists(fileOf(tableId));
                return;
            }
            PrivateFiles.createFolders(folder);
            Files.write(
                    fileOf(tableId),
                    FORMAT.seal(Long.BYTES, body -> body.putLong(slot)),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE);
        } catch (IOException e) {
            LOG.debug("Cannot note how far a log has come: {}", e.toString());
        }
    }

    private void deleteThoseOfOtherEras() {
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(folder, "?".repeat(prefix.length() - 1) + "-*")) {
            for (Path note : notes) {
                if (!note.getFileName().toString().startsWith(prefix)) {
                    Files.deleteIfExists(note);
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot tidy the notes of logs: {}", e.toString());
        }
    }

    private Path fileOf(String tableId) {
        return folder.resolve(prefix + tableId);
    }
}
