package io.tidemark.node.http;

import io.tidemark.node.access.Tokens;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/**
 * What protects a node's calls.
 *
 * @param serverTls for the calls that it takes; without it they are plain HTTP
 * @param clientTls for the calls that it makes; without it the JDK decides whom to trust
 */
public record Security(Optional<Tokens> tokens, Optional<SSLContext> serverTls, Optional<SSLContext> clientTls) {
    public static final Security NONE = new Security(Optional.empty(), Optional.empty(), Optional.empty());
}
