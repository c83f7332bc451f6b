package io.tidemark.client;

import io.tidemark.format.part.TableSpec;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one call has seen of its table before each attempt. An attempt that the client gave up on may still be carried
 * out much later, and this lets the server tell that it is stale.
 */
final class LastSeen implements Supplier<String> {
    private final Table table;
    private @Nullable String id;

    LastSeen(Table table) {
        this.table = table;
    }

    @Override
    public String get() {
        TableSpec now = table.spec();
        // The call stays with the table that it first saw, even if another has taken its name.
        id = Objects.requireNonNullElse(id, now.id());
        return id + ":" + now.instant();
    }
}
