package io.tidemark.iceberg.metadata;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Lets iceberg-core read metadata through a store. Every path passes a guard, because metadata can name anything. */
public final class StoreFileIO implements FileIO {
    private final transient ObjectStore store;
    private final transient UnaryOperator<String> guard;

    /** The guard takes an Iceberg path, and returns its location in the store or throws. */
    public StoreFileIO(ObjectStore store, UnaryOperator<String> guard) {
        this.store = store;
        this.guard = guard;
    }

    public String locate(String path) {
        return guard.apply(path);
    }

    public byte[] read(String path, long offset, long length) {
        return store.read(new Slice(locate(path), offset, length));
    }

    @Override
    public InputFile newInputFile(String path) {
        return new InMemoryInputFile(path, store.get(locate(path)));
    }

    @Override
    public OutputFile newOutputFile(String path) {
        throw new UnsupportedOperationException("Cannot write " + path + ": this FileIO only reads");
    }

    @Override
    public void deleteFile(String path) {
        throw new UnsupportedOperationException("Cannot delete " + path + ": this FileIO only reads");
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }
}
