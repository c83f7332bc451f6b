package io.tidemark.store;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Finds the files of a folder store that a {@link FolderListing} leaves out. */
record HiddenFiles(DurableFolders folders, Predicate<Unfinished> doomed) {
    /** Returns those that are left. */
    List<Unfinished> discard(Path folder, String location) throws IOException {
        List<Unfinished> left = new ArrayList<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (Locations.isHidden(location + name)) {
                    discardIfDoomed(path, location).ifPresent(left::add);
                } else if (Files.isDirectory(path)) {
                    left.addAll(discard(path, location + name + "/"));
                }
            }
        } catch (NoSuchFileException | NotDirectoryException e) {
            return left;
        } catch (DirectoryIteratorException e) {
            throw new IOException(e);
        }
        return left;
    }

    private Optional<Unfinished> discardIfDoomed(Path path, String folder) throws IOException {
        String name = path.getFileName().toString();
        Optional<Unfinished> found = FileStatus.of(path)
                .map(status -> Unfinished.hidden(
                        path.toUri().toString(), folder + name, TimeUnit.NANOSECONDS.toMillis(status.modifiedNanos())));
        if (PendingFile.isNamed(name) && found.filter(doomed).isPresent()) {
            PendingFile.remove(folders, path);
            return Optional.empty();
        }
        return found;
    }
}
