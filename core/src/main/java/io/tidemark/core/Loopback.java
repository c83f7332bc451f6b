package io.tidemark.core;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Knows this machine by the text of a host alone: a name server could point any name here. */
public final class Loopback {
    private static final Pattern HOST =
            Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|\\[(::1|(0:){7}1)]", Pattern.CASE_INSENSITIVE);

    private Loopback() {}

    /** @param host as in a URL, so an IPv6 address has its brackets */
    public static boolean isHost(@Nullable String host) {
        return host != null && HOST.matcher(host).matches();
    }
}
