package io.tidemark.node.http;

import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * What protects a node's calls.
 *
 * @param serverTls for the calls that it takes; without it they are plain HTTP
 * @param clientTls for the calls that it makes; without it the JDK decides whom to trust
 */
public record Security(Optional<String> token, Optional<SSLContext> serverTls, Optional<SSLContext> clientTls) {
    public static final Security NONE = new Security(Optional.empty(), Optional.empty(), Optional.empty());

    /** Leaves out the token. */
    @Override
    public String toString() {
        return "Security";
    }
}
