package io.tidemark.node;

import io.tidemark.core.ErrorCode;
import io.tidemark.node.access.Tokens;
import io.tidemark.node.http.Security;
import io.tidemark.node.http.Tls;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's tokens and TLS. Secrets come from files or the environment, because anyone can read a command line. */
final class SecurityOptions {
    private static final String TOKEN_VARIABLE = "TIDEMARK_TOKEN";
    private static final String PASSWORD_VARIABLE = "TIDEMARK_TLS_PASSWORD";

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds the cluster's token, which allows everything. Default: the value of $" + TOKEN_VARIABLE
                    + ".")
    private @Nullable Path tokenFile;

    @Option(
            names = "--access-file",
            paramLabel = "FILE",
            description =
                    "Holds users' tokens, one a line: NAME read|write|admin TOKEN. Changes count within a second.")
    private @Nullable Path accessFile;

    @Option(
            names = "--tls-keystore",
            paramLabel = "FILE",
            description = "Serve HTTPS with the key in this PKCS12 file, whose password is $" + PASSWORD_VARIABLE + ".")
    private @Nullable Path keyStore;

    @Option(
            names = "--tls-truststore",
            paramLabel = "FILE",
            description = "PKCS12 file with the certificates that vouch for other nodes. Default: the JDK's.")
    private @Nullable Path trustStore;

    Security load(Map<String, String> environment) {
        char[] password = environment.getOrDefault(PASSWORD_VARIABLE, "").toCharArray();
        return new Security(
                tokens(environment),
                Optional.ofNullable(keyStore).map(file -> Tls.serving(file, password)),
                Optional.ofNullable(trustStore).map(file -> Tls.trusting(file, password)));
    }

    private Optional<Tokens> tokens(Map<String, String> environment) {
        Optional<Tokens> cluster = tokenFile == null
                ? Optional.ofNullable(environment.get(TOKEN_VARIABLE)).map(Tokens::of)
                : Optional.of(Tokens.from(tokenFile, System::nanoTime));
        if (accessFile == null) {
            return cluster;
        }
        return Optional.of(cluster.orElseThrow(() ->
                        ErrorCode.INVALID.error("Cannot use --access-file with no token for the nodes themselves. Set "
                                + TOKEN_VARIABLE + " or --token-file."))
                .withUsers(accessFile, System::nanoTime));
    }
}
