package io.tidemark.node;

import io.tidemark.core.ErrorCode;
import io.tidemark.node.http.Security;
import io.tidemark.node.http.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's token and TLS. Secrets come from files or the environment, because anyone can read a command line. */
final class SecurityOptions {
    private static final String TOKEN_VARIABLE = "TIDEMARK_TOKEN";
    private static final String PASSWORD_VARIABLE = "TIDEMARK_TLS_PASSWORD";

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description =
                    "Holds the token that every request must bring. Default: the value of $" + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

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
                token(environment),
                Optional.ofNullable(keyStore).map(file -> Tls.serving(file, password)),
                Optional.ofNullable(trustStore).map(file -> Tls.trusting(file, password)));
    }

    private Optional<String> token(Map<String, String> environment) {
        String token;
        try {
            token = tokenFile == null ? environment.get(TOKEN_VARIABLE) : Files.readString(tokenFile);
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Cannot read the token file: " + e, e);
        }
        if (token != null && !token.strip().matches("\\p{Graph}+")) {
            throw ErrorCode.INVALID.error("Invalid token: it must be one word of ASCII characters, and not empty");
        }
        return Optional.ofNullable(token).map(String::strip);
    }
}
