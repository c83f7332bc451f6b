package io.tidemark.timeline.log;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.store.Era;
import io.tidemark.store.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes on a server's own disk, which one thread writes with no sync. They count only in the era in which they were taken.
 *
 * <pre>
 * DIR/slots/ERA-TABLE = envelope("TMSN", 1, slot:i64le instant:i64le utf8(token))
 * </pre>
 */
public final class FolderSlotNotes implements SlotNotes {
    private static final Logger LOG = LoggerFactory.getLogger(FolderSlotNotes.class);
    private static final Envelope FORMAT = new Envelope("TMSN", 1);

    private static final String FOLDER = "slots";
    private static final Note FORGOTTEN = new Note(Long.MAX_VALUE, "", 0);

    private final Path folder;
    private final String prefix;
    private final Scheduler scheduler;
    private Map<String, Note> unwritten = new HashMap<>();
    private boolean writing;

    public FolderSlotNotes(Path dir, Era era, Scheduler scheduler) {
        this.folder = dir.resolve(FOLDER);
        this.prefix = era.id() + "-";
        this.scheduler = scheduler;
        scheduler.start(this::deleteThoseOfOtherEras);
    }

    @Override
    public Optional<Note> newest(String tableId) {
        Path file = fileOf(tableId);
        try {
            ByteBuffer body = FORMAT.open(Files.readAllBytes(file), file.toString());
            long slot = body.getLong();
            long instant = body.getLong();
            return Optional.of(
                    new Note(slot, StandardCharsets.UTF_8.decode(body).toString(), instant));
        } catch (IOException | DamagedObjectException none) {
            return Optional.empty();
        }
    }

    @Override
    public void forget(String tableId) {
        note(tableId, FORGOTTEN);
    }

    @Override
    public void note(String tableId, Note note) {
        synchronized (this) {
            unwritten.merge(tableId, note, BinaryOperator.maxBy(Comparator.comparingLong(Note::slot)));
            if (writing) {
                return;
            }
            writing = true;
        }
        scheduler.start(() -> {
            for (Map<String, Note> next = takeUnwritten(); !next.isEmpty(); next = takeUnwritten()) {
                next.forEach(this::write);
            }
        });
    }

    private synchronized Map<String, Note> takeUnwritten() {
        Map<String, Note> taken = unwritten;
        unwritten = new HashMap<>();
        writing = !taken.isEmpty();
        return taken;
    }

    /** In place, so that a kill leaves the old note or the new one. A table's tokens all have one length. */
    private void write(String tableId, Note note) {
        try {
            if (note.equals(FORGOTTEN)) {
                Files.deleteIfExists(fileOf(tableId));
                return;
            }
            PrivateFiles.createFolders(folder);
            byte[] token = note.token().getBytes(StandardCharsets.UTF_8);
            Files.write(
                    fileOf(tableId),
                    FORMAT.seal(
                            2 * Long.BYTES + token.length,
                            body -> body.putLong(note.slot())
                                    .putLong(note.instant())
                                    .put(token)),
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
