package io.tidemark.iceberg.follow;

import io.tidemark.core.TidemarkException;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps a catalog's secrets out of messages, which its client may fill with anything that it was given. */
public record CatalogSecrets(Map<String, String> properties) {
    private static final String MASK = "***";
    private static final String SECRET_WORD = "(?i:pass|pwd|secret|token|credential|key|sig)";
    private static final Pattern SECRET_NAME = Pattern.compile(
            "header\\..*(?i:auth|cookie|sig).*|.*(?i:pass(word|wd|phrase)?|pwd|secret|token|credential|key)");
    private static final Pattern ADDRESS_NAME = Pattern.compile(".*(?i:uri|url|endpoint)");
    private static final Pattern BARE_ADDRESS = Pattern.compile("[^@?;=]*");

    /** No syntax is common to all drivers, so these only find the parts of an address that a message may have alone. */
    private static final Pattern LOGIN = Pattern.compile("(?://[^:/@]*:|:[^:/@]+/|//)(.+)@");

    private static final Pattern PARAMETER = Pattern.compile(SECRET_WORD + "\\w*=([^&]+)");

    /** Of addresses and tokens that the catalog itself has given. */
    private static final Pattern USUAL_SPELLINGS = Pattern.compile(
            "(?i)(?<=://)[^/\\s]+(?=@)|(?<=password=)[^&\\s]+|(?<=(?-i:Bearer|Basic) )[\\w.~+/=:-]{8,}");

    /** A catalog that refuses a login may repeat a token that a plug-in of its client has fetched by itself. */
    private static final String REFUSED_LOGIN = "Not authorized";

    private static final Pattern LIKE_A_TOKEN = Pattern.compile("(?<!\\S)(?=\\S*\\d)\\S{12,}");

    /** Shorter text occurs by chance all over a log. */
    static final int SHORTEST_IN_THE_LOG = 6;

    /** For the process's log, to which drivers and clients write warnings of their own. */
    public PrintStream hiddenIn(PrintStream log) {
        if (secrets().findAny().isEmpty() && !SourceCatalog.isRest(properties)) {
            return log;
        }
        OutputStream byLines = new OutputStream() {
            private final ByteArrayOutputStream line = new ByteArrayOutputStream();

            @Override
            public void write(int next) {
                line.write(next);
                if (next == '\n') {
                    log.print(hiddenIn(line.toString(StandardCharsets.UTF_8), SHORTEST_IN_THE_LOG));
                    line.reset();
                }
            }
        };
        return new PrintStream(byLines, true, StandardCharsets.UTF_8);
    }

    String hiddenIn(String message) {
        return hiddenIn(message, 1);
    }

    private String hiddenIn(String message, int shortest) {
        String hidden = Stream.concat(secrets(), IssuedSecrets.all())
                .flatMap(secret -> Stream.of(secret, URLEncoder.encode(secret, StandardCharsets.UTF_8)))
                .map(String::strip)
                .filter(secret -> secret.length() >= shortest && message.contains(secret))
                .sorted(Comparator.comparingInt(String::length).reversed())
                .reduce(message, (text, secret) -> text.replace(secret, MASK));
        if (hidden.contains(REFUSED_LOGIN)) {
            hidden = LIKE_A_TOKEN.matcher(hidden).replaceAll(MASK);
        }
        return USUAL_SPELLINGS.matcher(hidden).replaceAll(MASK);
    }

    /** The log prints an error's causes too. */
    TidemarkException hiddenIn(TidemarkException error) {
        return Stream.<Throwable>iterate(error, Objects::nonNull, Throwable::getCause)
                        .map(cause -> String.valueOf(cause.getMessage()))
                        .allMatch(message -> message.equals(hiddenIn(message)))
                ? error
                : error.code().error(hiddenIn(error.getMessage()));
    }

    static boolean namesASecret(String property) {
        return SECRET_NAME.matcher(property).matches();
    }

    private Stream<String> secrets() {
        return properties.entrySet().stream().flatMap(property -> secretsOf(property.getKey(), property.getValue()));
    }

    private static Stream<String> secretsOf(String name, String value) {
        if (namesASecret(name)) {
            // As in "id:secret" and "Bearer token".
            return Stream.of(value, value.replaceFirst("^[^: ]*[: ]", ""));
        }
        if (!ADDRESS_NAME.matcher(name).matches() || BARE_ADDRESS.matcher(value).matches()) {
            return Stream.empty();
        }
        return Stream.concat(
                Stream.of(value),
                Stream.of(LOGIN, PARAMETER)
                        .flatMap(part -> part.matcher(value).results())
                        .map(found -> found.group(1)));
    }
}
