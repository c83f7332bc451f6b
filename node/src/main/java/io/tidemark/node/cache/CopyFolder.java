package io.tidemark.node.cache;

import io.tidemark.format.run.CopyShelf;
import io.tidemark.format.run.Scratch;
import io.tidemark.store.Slice;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps copies of record-key indexes in files that outlive the process. Nothing is synced, since a copy is checked before
 * its use.
 *
 * <pre>file = location:utf offset:u64 length:u64 bytes</pre>
 */
public record CopyFolder(Path folder) implements CopyShelf {
    private static final Logger LOG = LoggerFactory.getLogger(CopyFolder.class);
    private static final String SUFFIX = ".copy";

    private record CopyFile(Path path, DiskScratch.OpenFile file, int start) implements Scratch.Kept {
        @Override
        public void read(int offset, byte[] target, int targetOffset, int length) throws IOException {
            file.read(start + offset, target, targetOffset, length);
        }

        @Override
        public void free() {
            erase(path);
            file.free();
        }
    }

    public long heldBytes() {
        return files().stream().mapToLong(File::length).sum();
    }

    @Override
    public Scratch.Kept keep(Slice stretch, byte[] bytes) throws IOException {
        ByteArrayOutputStream header = new ByteArrayOutputStream();
        DataOutputStream fields = new DataOutputStream(header);
        fields.writeUTF(stretch.location());
        fields.writeLong(stretch.offset());
        fields.writeLong(stretch.length());
        // Anyone may empty the node's folder at any time.
        Path path = Files.createTempFile(Files.createDirectories(folder), "", SUFFIX);
        try {
            DiskScratch.write(path, header.toByteArray(), bytes, bytes.length);
            return new CopyFile(path, new DiskScratch.OpenFile(FileChannel.open(path)), header.size());
        } catch (IOException e) {
            erase(path);
            throw e;
        }
    }

    @Override
    public Map<Slice, Scratch.Kept> inherit() {
        Map<Slice, Scratch.Kept> found = new HashMap<>();
        for (File file : files()) {
            if (!openInto(found, file.toPath())) {
                erase(file.toPath());
            }
        }
        return found;
    }

    /** Returns false for a file that is cut short, unreadable, or a second copy. */
    private static boolean openInto(Map<Slice, Scratch.Kept> found, Path path) {
        try (FileChannel head = FileChannel.open(path)) {
            DataInputStream fields = new DataInputStream(Channels.newInputStream(head));
            Slice stretch = new Slice(fields.readUTF(), fields.readLong(), fields.readLong());
            if (head.size() - head.position() != stretch.length() || found.containsKey(stretch)) {
                return false;
            }
            found.put(stretch, new CopyFile(path, new DiskScratch.OpenFile(FileChannel.open(path)), (int)
                    head.position()));
            return true;
        } catch (IOException unreadable) {
            return false;
        }
    }

    private List<File> files() {
        File[] files = folder.toFile().listFiles((_, name) -> name.endsWith(SUFFIX));
        return files == null ? List.of() : List.of(files);
    }

    private static void erase(Path path) {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.warn("Cannot erase {}, which holds hashes of keys, so delete it yourself: {}", path, e.toString());
        }
    }
}
