package io.tidemark.timeline.log;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The caller on whose behalf this thread submits changes. The log keeps the name beside each of them. */
public final class Author {
    private static final ScopedValue<String> NAME = ScopedValue.newInstance();

    private Author() {}

    /** Null in a background job, and where nodes have no tokens. */
    public static @Nullable String current() {
        return NAME.isBound() ? NAME.get() : null;
    }

    public static <T> T actingAs(@Nullable String name, Supplier<T> work) {
        return name == null ? work.get() : ScopedValue.where(NAME, name).call(work::get);
    }
}
