package io.tidemark.node.api;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.server.DroppedIndexes;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.commit.Commit;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * A request with neither {@code Tidemark-Seen} nor {@code Tidemark-Request} has the same bytes as a late copy of an earlier one.
 * Where such a copy could undo a drop or a rejection, the request is refused with the header to send.
 */
record LateCopies(Server server, TableState table) {
    private static final String TAG = "send 'Tidemark-Request' with 32 random hex digits that all its attempts share";

    static TidemarkException refusalToCreate(String name) {
        return refusal("A table '" + name + "' was dropped before", TAG);
    }

    TidemarkException refusalToDrop(String subject) {
        return refusal("The name of " + subject + " has had an earlier drop", seen(table));
    }

    TidemarkException refusalToAlter() {
        return refusal("An equal request came before, and its table or index may have changed since", seen(table));
    }

    TidemarkException refusalOfBare(String harm) {
        return ErrorCode.INVALID.error("Missing header Tidemark-Seen: a late copy of this request could " + harm
                + ", so " + seen(table) + ". Nothing was changed.");
    }

    void checkIndexCreation(String name, Optional<String> tag) {
        if (table.findIndex(name).isPresent()) {
            return;
        }
        if (tag.isEmpty() && droppedIndexes().hadEarlierDrop(name)) {
            throw refusal("An index '" + name + "' was dropped before", TAG);
        }
        if (tag.isPresent() && droppedIndexes().hadIndexOf(name, tag.get())) {
            throw ErrorCode.NOT_FOUND.error("This request made index '" + name + "', which has been dropped since");
        }
    }

    /** For a drop or an abort. */
    void checkIndexEnd(String name) {
        if (droppedIndexes().hadEarlierDrop(name)) {
            throw refusalToDrop("index '" + name + "'");
        }
    }

    /** Call it before the client hears of the failure. The sequencer's own record of it does not say which files it had. */
    void noteFailure(Commit commit) {
        if (!commit.files().isEmpty() && server.wasRejected(server.latest(table), commit)) {
            server.rejectForGood(table, standIn(commit).requestId());
            stopOtherCopies(commit);
        }
    }

    void checkCommitOfFiles(Commit commit) {
        Commit standIn = standIn(commit);
        if ((server.wasRejected(table, commit) && server.wasRejected(table, standIn))
                || server.wasRejectedByForerunner(table, standIn, commit.requestId())) {
            throw refusalToRepeat(commit);
        }
    }

    TidemarkException refusalToRepeat(Commit commit) {
        stopOtherCopies(commit);
        return refusal("The same commit '" + commit.requestId() + "' was rejected before", seen(server.latest(table)));
    }

    /** Only the sequencer knows whether one that came earlier is still loading. */
    private void stopOtherCopies(Commit commit) {
        if (!server.rejectCommit(table, commit.requestId())) {
            throw ErrorCode.UNAVAILABLE.error("Another copy of the request has committed. Repeat the request.");
        }
    }

    /** An empty commit whose id names exactly this request. */
    private static Commit standIn(Commit commit) {
        byte[] request = List.of(commit.requestId(), commit.parts(), commit.files())
                .toString()
                .getBytes(StandardCharsets.UTF_8);
        KeyDigest digest = KeyDigest.of(request, 0, request.length);
        return new Commit("%016x%016x".formatted(digest.high(), digest.low()), List.of(), List.of(), false);
    }

    private DroppedIndexes droppedIndexes() {
        return server.dropsByName().indexesOf(table);
    }

    private static String seen(TableState table) {
        return "read the table before each attempt and send what you saw, as in 'Tidemark-Seen: " + table.id() + ":"
                + table.instant() + "'";
    }

    private static TidemarkException refusal(String doubt, String advice) {
        return ErrorCode.INVALID.error(doubt + ", so this may be a late copy of an earlier request. If it is not, "
                + advice + ". Nothing was changed.");
    }
}
