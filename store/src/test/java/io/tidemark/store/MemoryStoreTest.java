package io.tidemark.store;

import java.nio.file.Path;

class MemoryStoreTest extends StoreContract {
    @Override
    ObjectStore open(Path folder) {
        return new MemoryStore();
    }
}
