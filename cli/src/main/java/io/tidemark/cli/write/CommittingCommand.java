package io.tidemark.cli.write;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.CommitOutcome;
import io.tidemark.client.http.Json;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that ends in one commit. */
abstract class CommittingCommand extends TableBoundCommand {
    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "Running the command again with the same id changes nothing. Default: a new id.")
    private @Nullable String requestId;

    final boolean hasRequestId() {
        return requestId != null;
    }

    final CommitOutcome.Done commit(Function<String, CommitOutcome> commit) {
        CommitOutcome outcome =
                commit.apply(requestId == null ? UUID.randomUUID().toString() : requestId);
        if (outcome instanceof CommitOutcome.Unknown unknown) {
            throw ErrorCode.UNAVAILABLE.error("Cannot tell whether the commit happened: " + unknown.reason()
                    + ". Run the command again with --request-id " + unknown.requestId()
                    + ", and it will happen exactly once.");
        }
        outcome.instantOrThrow();
        return (CommitOutcome.Done) outcome;
    }

    /** When the given request id committed, if it did. The commit must be one that cannot succeed any more. */
    final OptionalLong earlierInstant(Function<String, CommitOutcome> spentCommit) {
        return requestId != null && spentCommit.apply(requestId) instanceof CommitOutcome.Done done
                ? OptionalLong.of(done.instant())
                : OptionalLong.empty();
    }

    final void reportRepeat(long instant) throws IOException {
        report(
                Json.object().put("instant", instant).put("rows", 0).put("repeated", true),
                "Nothing changed: the request id '" + requestId + "' was already committed at instant " + instant
                        + ". If these are other rows, give another --request-id.");
    }
}
