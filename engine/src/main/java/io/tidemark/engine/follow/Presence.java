package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectStore;

/** What this server sees of one of a source's objects. */
enum Presence {
    THERE,
    MISSING,
    DENIED;

    static Presence of(ObjectStore store, String location) {
        try {
            return store.stat(location).isPresent() ? THERE : MISSING;
        } catch (TidemarkException e) {
            if (e instanceof DamagedObjectException || StoreFault.is(StoreFault.Kind.DENIED, e)) {
                return DENIED;
            }
            throw e;
        }
    }
}
