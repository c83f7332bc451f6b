package io.tidemark.client;

import io.tidemark.core.ErrorCode;

/** How a commit ended. */
public sealed interface CommitOutcome {
    /** The commit's instant. Otherwise throws {@code refused}, {@code expired} or {@code unavailable}. */
    long instantOrThrow();

    /**
     * The request id has committed, durably, at this instant.
     *
     * @param repeated it did so earlier, with other parts or files or another condition, and this call's were left out
     */
    record Done(long instant, boolean repeated) implements CommitOutcome {
        public Done(long instant) {
            this(instant, false);
        }

        @Override
        public long instantOrThrow() {
            return instant;
        }
    }

    /** It did not commit and never will. It is safe to write the rows again. */
    record Refused(String reason) implements CommitOutcome {
        @Override
        public long instantOrThrow() {
            throw ErrorCode.REFUSED.error(reason);
        }
    }

    /** It is too old to judge: an earlier attempt may have committed, but none can any more. */
    record Expired(String reason) implements CommitOutcome {
        @Override
        public long instantOrThrow() {
            throw ErrorCode.EXPIRED.error(reason);
        }
    }

    /** It may have committed, or may yet. Repeat it under the same request id. */
    record Unknown(String requestId, String reason) implements CommitOutcome {
        @Override
        public long instantOrThrow() {
            throw ErrorCode.UNAVAILABLE.error("Cannot tell whether the commit happened. Repeat it with the request id "
                    + requestId + ". " + reason);
        }
    }
}
