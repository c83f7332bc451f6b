package io.tidemark.timeline.log;

/** Numbers in the names of a log's objects. */
public final class LogNames {
    private static final long COUNTDOWN_START = 9_999_999_999_999_999L;
    private static final int NUMBER_DIGITS = 16;

    private LogNames() {}

    /** A name that is listed before those of all lower numbers. */
    public static String countdown(long number) {
        return digits(COUNTDOWN_START - number);
    }

    /** The number whose {@link #countdown} ends this name. */
    public static long countedDown(String location) {
        return COUNTDOWN_START - number(location);
    }

    public static String digits(long number) {
        String text = Long.toString(number);
        return "0".repeat(NUMBER_DIGITS - text.length()) + text;
    }

    public static long number(String location) {
        return Long.parseLong(location.substring(location.length() - NUMBER_DIGITS));
    }
}
