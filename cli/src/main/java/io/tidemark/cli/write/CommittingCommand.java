package io.tidemark.cli.write;

import io.tidemark.cli.common.TableBoundCommand;
import io.tidemark.client.CommitOutcome;
import io.tidemark.core.ErrorCode;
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

    /** Returns the commit's instant. */
    final long commit(Function<String, CommitOutcome> commit) {
        CommitOutcome outcome =
                commit.apply(requestId == null ? UUID.randomUUID().toString() : requestId);
        if (outcome instanceof CommitOutcome.Unknown unknown) {
            throw ErrorCode.UNAVAILABLE.error("Cannot tell whether the commit happened: " + unknown.reason()
                    + ". Run the command again with --request-id " + unknown.requestId()
                    + ", and it will happen exactly once.");
        }
        return outcome.instantOrThrow();
    }
}
