package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.Optional;
import java.util.function.Supplier;

/** What this server sees of one of a source's objects. */
enum Presence {
    THERE,
    MISSING,
    DENIED;

    static Presence of(ObjectStore store, String location) {
        return by(() -> store.stat(location));
    }

    /** A folder describes a file that it may not read, and so does S3 without the right to its key. */
    static Presence ofBytes(ObjectStore store, String location) {
        return by(() -> store.stat(location)
                .map(found -> found.size() == 0 ? found : store.read(new Slice(location, 0, 1), null)));
    }

    private static Presence by(Supplier<Optional<?>> look) {
        try {
            return look.get().isPresent() ? THERE : MISSING;
        } catch (MissingObjectException gone) {
            return MISSING;
        } catch (TidemarkException e) {
            if (e instanceof DamagedObjectException || StoreFault.is(StoreFault.Kind.DENIED, e)) {
                return DENIED;
            }
            throw e;
        }
    }
}
