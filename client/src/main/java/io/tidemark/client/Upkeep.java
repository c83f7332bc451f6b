package io.tidemark.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Json;
import io.tidemark.client.http.Servers;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table's erasure and repair. */
public final class Upkeep {
    private final Table table;
    private final Servers servers;
    private final String path;

    Upkeep(Table table, Servers servers, String path) {
        this.table = table;
        this.servers = servers;
        this.path = path;
    }

    /** As {@link Table#compact(boolean)}. A purge says what is left. */
    public UpkeepOutcome compact(boolean purge) {
        return Json.as(
                UpkeepOutcome.class,
                servers.json(Call.post(path + "/compact", Json.object().put("purge", purge))
                        .asLengthy()));
    }

    /** As {@link Table#clean(Duration, boolean)}. A purge says what is left. */
    public UpkeepOutcome clean(@Nullable Duration retention, boolean purge) {
        if (purge && retention != null && table.info().follows() != null) {
            // Nothing expires that came after the table was seen, so it must first have its source's last commits.
            unerased(true, 0);
        }
        ObjectNode body =
                retention == null ? Json.object() : Json.object().put("retain_seconds", retention.toSeconds());
        return Json.as(
                UpkeepOutcome.class,
                table.alter(Call.post(path + "/clean", body.put("purge", purge)).asLengthy()));
    }

    /** Maps the pages of other writers' files, so that lookups read less. Returns how many files have a map or need none. */
    public long mapFiles() {
        return servers.json(Call.post(path + "/map", Json.object()).asLengthy())
                .path("files")
                .asLong();
    }

    /** Lists what still holds deleted or overwritten rows. */
    public UpkeepOutcome unerased(boolean onlyImported, int limit) {
        String query = "?limit=" + limit + (onlyImported ? "&only=imported" : "");
        return Json.as(
                UpkeepOutcome.class,
                servers.json(Call.get(path + "/unerased" + query).asLengthy()));
    }

    /** Accepts files again that were restored or touched. Throws {@code damaged}, naming them, if any stay unreadable. */
    public RepairOutcome repair() {
        return repair(List.of(), false, false);
    }

    /**
     * @param giveUp unreadable files to remove, with their rows and all instants that held them
     * @param trust accept files that have their old size and footer and no other proof
     * @param digest also read every file taken in place that has no digest yet, so that a later repair has proof
     */
    public RepairOutcome repair(List<String> giveUp, boolean trust, boolean digest) {
        return repair(giveUp, trust, digest, List.of());
    }

    /** @param rewritten imported files that you wrote again with their rows in another order, to be indexed afresh */
    public RepairOutcome repair(List<String> giveUp, boolean trust, boolean digest, List<String> rewritten) {
        ObjectNode body =
                Json.object().put("trust", trust).put("digest", digest).putPOJO("give_up", giveUp);
        body.putPOJO("rewritten", rewritten);
        return Json.as(
                RepairOutcome.class,
                table.alter(Call.post(path + "/repair", body).asLengthy()));
    }
}
