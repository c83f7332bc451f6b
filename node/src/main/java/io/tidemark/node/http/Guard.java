package io.tidemark.node.http;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Loopback;
import io.tidemark.core.TidemarkException;
import io.tidemark.node.access.Principal;
import io.tidemark.node.access.Tokens;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.server.Request;

/** Decides who is calling: the owner of a token or, on a node with none, any local program but no foreign web page. */
final class Guard {
    private static final String SCHEME = "Bearer ";

    private final Optional<Tokens> tokens;

    Guard(Optional<Tokens> tokens) {
        this.tokens = tokens;
    }

    static String authorization(String token) {
        return SCHEME + token;
    }

    Principal identify(Request request) {
        if (tokens.isEmpty()) {
            checkLocal(request);
            return Principal.LOCAL;
        }
        String given = request.getHeaders().get(HttpHeader.AUTHORIZATION);
        if (given == null || !given.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw ErrorCode.UNAUTHORIZED.error("This node needs a token. Send it as 'Authorization: Bearer TOKEN'.");
        }
        return tokens.get()
                .identify(given.substring(SCHEME.length()))
                .orElseThrow(() -> ErrorCode.UNAUTHORIZED.error("The token is wrong"));
    }

    Principal identifyOrStranger(Request request) {
        try {
            return identify(request);
        } catch (TidemarkException unknown) {
            return Principal.STRANGER;
        }
    }

    /** A page can make a browser post to loopback, and can point its own host name there to read the replies too. */
    private static void checkLocal(Request request) {
        HttpURI target = request.getHttpURI();
        if (!Loopback.isHost(target.getHost())) {
            throw ErrorCode.UNAUTHORIZED.error("Cannot answer for the host '" + target.getHost()
                    + "': a node with no token answers only as localhost or a loopback address");
        }
        String origin = request.getHeaders().get(HttpHeader.ORIGIN);
        String site = request.getHeaders().get("Sec-Fetch-Site");
        boolean foreignOrigin = origin != null && !origin.equals(target.getScheme() + "://" + target.getAuthority());
        boolean foreignSite = site != null && !site.equals("same-origin") && !site.equals("none");
        if (foreignOrigin || foreignSite) {
            throw ErrorCode.UNAUTHORIZED.error(
                    "Cannot answer a request from another site's page on a node with no token");
        }
    }
}
