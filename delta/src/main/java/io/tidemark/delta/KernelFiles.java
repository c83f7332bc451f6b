package io.tidemark.delta;

import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.internal.util.FileNames;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import io.tidemark.core.MissingObjectException;
import io.tidemark.store.ObjectInfo;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The file access that Kernel gets. It only reads.
 *
 * @param open for a file of unknown size, by its path below {@link #ROOT}
 */
record KernelFiles(TableFolder table, LogListing listing, Function<String, ObjectStream> open) implements FileIO {
    /** Kernel knows every table by this path, so it never spells one of ours. */
    static final String ROOT = "delta:/table";

    KernelFiles(TableFolder table, LogListing listing) {
        this(table, listing, path -> ObjectStream.ofWhole(table.store(), locate(table, path)));
    }

    static String locate(TableFolder table, String path) {
        String below = path.substring(ROOT.length() + 1);
        return below.startsWith(TableFolder.LOG + "/" + FileNames.SIDECAR_DIRECTORY)
                ? table.sidecar(below)
                : table.below(below);
    }

    /** Kernel wants to see the commit of a checkpoint's own version, though it does not read it. Spark does without. */
    @Override
    public CloseableIterator<FileStatus> listFrom(String path) {
        String log = ROOT + "/" + TableFolder.LOG;
        Map<String, FileStatus> files = new TreeMap<>();
        listing.from(TableFolder.nameOf(path)).forEach(file -> {
            String name = log + "/" + TableFolder.nameOf(file.location());
            files.put(name, FileStatus.of(name, file.size(), 0));
            if (FileNames.isCheckpointFile(name)) {
                files.computeIfAbsent(
                        FileNames.deltaFile(log, FileNames.checkpointVersion(name)),
                        commit -> FileStatus.of(commit, 0, 0));
            }
        });
        return Utils.toCloseableIterator(files.values().iterator());
    }

    @Override
    public FileStatus getFileStatus(String path) throws IOException {
        return FileStatus.of(path, existing(path).size(), 0);
    }

    /** Kernel gives a size of 0 or less where it knows none. */
    @Override
    public InputFile newInputFile(String path, long size) {
        return new InputFile() {
            @Override
            public long length() throws IOException {
                return existing(path).size();
            }

            @Override
            public String path() {
                return path;
            }

            @Override
            public SeekableInputStream newStream() throws IOException {
                try {
                    return size > 0 ? new ObjectStream(table.store(), locate(table, path), size) : open.apply(path);
                } catch (MissingObjectException e) {
                    if (path.endsWith(TableFolder.HINT)) {
                        throw new FileNotFoundException(e.getMessage());
                    }
                    throw e;
                }
            }
        };
    }

    @Override
    public String resolvePath(String path) {
        return path;
    }

    @Override
    public Optional<String> getConf(String key) {
        return Optional.empty();
    }

    @Override
    public boolean mkdirs(String path) {
        throw readOnly();
    }

    @Override
    public OutputFile newOutputFile(String path) {
        throw readOnly();
    }

    @Override
    public boolean delete(String path) {
        throw readOnly();
    }

    @Override
    public void copyFileAtomically(String from, String to, boolean overwrite) {
        throw readOnly();
    }

    static UnsupportedOperationException readOnly() {
        return new UnsupportedOperationException("A followed table is only read");
    }

    private ObjectInfo existing(String path) throws FileNotFoundException {
        return table.store()
                .stat(locate(table, path))
                .orElseThrow(() -> new FileNotFoundException(path + " is missing"));
    }
}
