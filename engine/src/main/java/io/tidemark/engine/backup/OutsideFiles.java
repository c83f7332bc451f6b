package io.tidemark.engine.backup;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The imported or followed files that a table reads in place, and that its backup does not hold.
 *
 * @param folder the deepest that has them all, or empty
 * @param list the URI of a text in the backup that names one on each line
 */
public record OutsideFiles(long files, long bytes, String folder, String list) {
    /** Writes the list, unless the backup has it. Null if there are no such files. */
    static @Nullable OutsideFiles noteIn(ObjectStore backup, TableState state) {
        long files = 0;
        long bytes = 0;
        String folder = null;
        CRC32C checksum = new CRC32C();
        for (Iterator<ParquetSource> all = of(state).iterator(); all.hasNext(); files++) {
            ParquetSource file = all.next();
            bytes += file.size();
            checksum.update(file.location().getBytes(StandardCharsets.UTF_8));
            folder = folder == null ? file.location() : folder;
            while (!file.location().startsWith(folder) || !(folder.isEmpty() || folder.endsWith("/"))) {
                folder = folder.substring(0, folder.lastIndexOf('/', folder.length() - 2) + 1);
            }
        }
        if (folder == null) {
            return null;
        }
        String list = startOfLists(state.paths()) + files + "-" + checksum.getValue() + ".txt";
        if (backup.stat(list).isEmpty()) {
            writeList(backup, list, state);
        }
        return new OutsideFiles(files, bytes, folder.equals("s3://") ? "" : folder, backup.uriOf(list));
    }

    static boolean isList(TablePaths paths, String location) {
        return location.startsWith(startOfLists(paths));
    }

    /** Paths may hold values. No job has pin 0, so a restored table's cleanup deletes the list. */
    private static String startOfLists(TablePaths paths) {
        return paths.workPrefix(0) + "outside-files-";
    }

    private static void writeList(ObjectStore backup, String list, TableState state) {
        try (Upload upload = backup.upload(list)) {
            Writer lines = new BufferedWriter(new OutputStreamWriter(upload, StandardCharsets.UTF_8));
            for (Iterator<ParquetSource> all = of(state).iterator(); all.hasNext(); ) {
                lines.append(all.next().location()).append('\n');
            }
            lines.flush();
            upload.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<ParquetSource> of(TableState state) {
        return state.retainedFiles(FileTrait.OUTSIDE_STORE).map(DataFile::source);
    }
}
