package io.tidemark.cli.common;

import io.tidemark.core.ErrorCode;

/** The statuses that commands exit with. */
public final class ExitCode {
    public static final int OK = 0;
    public static final int FAILED = 1;
    public static final int INVALID = 2;
    public static final int NOT_FOUND = 3;
    public static final int CONFLICT = 4;
    public static final int EXPIRED = 5;
    public static final int UNAVAILABLE = 6;
    public static final int UNAUTHORIZED = 7;
    /** What a shell reports for SIGPIPE. */
    public static final int READER_LEFT = 141;

    private ExitCode() {}

    public static int of(ErrorCode code) {
        return switch (code) {
            case INVALID, TOO_LARGE -> INVALID;
            case NOT_FOUND -> NOT_FOUND;
            case EXISTS, NOT_READY, REFUSED -> CONFLICT;
            case EXPIRED -> EXPIRED;
            case UNAVAILABLE -> UNAVAILABLE;
            case UNAUTHORIZED, FORBIDDEN -> UNAUTHORIZED;
            case DAMAGED, INTERNAL -> FAILED;
        };
    }
}
