package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import java.util.List;
import java.util.function.Supplier;

/**
 * What records deletes cannot be made again, and its loss brings rows back. So each such object has a twin: the same bytes,
 * under its name with a suffix. An object of an earlier release may have none yet.
 */
public final class Twins {
    private static final String SUFFIX = ".twin";

    private Twins() {}

    public static String of(String location) {
        return location + SUFFIX;
    }

    public static boolean isOne(String location) {
        return location.endsWith(SUFFIX);
    }

    public static Slice of(Slice slice) {
        return new Slice(of(slice.location()), slice.offset(), slice.length());
    }

    /** They can be read again from their file, but every read of the table needs them, so one store of several must not take them along. */
    public static List<String> ofKeysOfRows(ObjectStore store, String location) {
        return store.health().hasChoiceFor(location)
                        && store.health().furtherStoreOf(location).isPresent()
                ? List.of(location, of(location))
                : List.of(location);
    }

    public static void put(ObjectStore store, String location, byte[] bytes) {
        store.put(location, bytes);
        store.put(of(location), bytes);
    }

    /** Both at once. */
    public static void put(ObjectStore store, Scheduler scheduler, String location, byte[] bytes) {
        scheduler.map(List.of(location, of(location)), 2, copy -> {
            store.put(copy, bytes);
            return copy;
        });
    }

    /**
     * Each read must also check its bytes. A bad sector looks like an outage, so that too leads to the twin. Damage is thrown
     * only if both have it, and then under the first one's name.
     */
    public static <T> T either(Supplier<T> fromFirst, Supplier<T> fromTwin) {
        try {
            return fromFirst.get();
        } catch (TidemarkException first) {
            boolean damaged = first instanceof DamagedObjectException;
            if (!damaged
                    && (first.code() != ErrorCode.UNAVAILABLE || StoreFault.is(StoreFault.Kind.THROTTLED, first))) {
                throw first;
            }
            try {
                return fromTwin.get();
            } catch (TidemarkException second) {
                throw damaged && !(second instanceof DamagedObjectException) ? second : first;
            }
        }
    }
}
