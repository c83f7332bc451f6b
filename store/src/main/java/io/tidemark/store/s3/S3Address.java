package io.tidemark.store.s3;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A place on S3, written {@code s3://bucket/key?endpoint=URL&sse=KIND&kms-key=KEY}. As in other S3 tools, the key is taken letter for letter
 * and never percent-decoded.
 */
public record S3Address(
        String bucket,
        String key,
        @Nullable URI endpoint,
        @Nullable Encryption encryption) {
    private static final String OPTION = "(?:endpoint|sse|kms-key)=[^&]+";
    private static final Pattern FORM = Pattern.compile(
            "s3://([A-Za-z0-9][A-Za-z0-9._-]*)(?:/([^?]*))?(?:\\?(" + OPTION + "(?:&" + OPTION + ")*))?");
    private static final Pattern FILE = Pattern.compile("s3://([A-Za-z0-9][A-Za-z0-9._-]*)/(.*)", Pattern.DOTALL);
    private static final Pattern OPTIONS = Pattern.compile("\\?" + OPTION);
    private static final Pattern RESOLVED_NAME = Pattern.compile("(^|/)/|(^|[/\\\\])\\.\\.?($|[/\\\\])");

    public S3Address(String bucket, String key, @Nullable URI endpoint) {
        this(bucket, key, endpoint, null);
    }

    /** As {@link #parse}, for what others have written. Polars leaves {@code ?} and a backslash in a partition's value. */
    public static S3Address ofForeign(String uri) {
        Matcher parts = FILE.matcher(uri);
        if ((uri.indexOf('?') < 0 && uri.indexOf('\\') < 0)
                || !parts.matches()
                || OPTIONS.matcher(uri).find()) {
            return parse(uri);
        }
        if (RESOLVED_NAME.matcher(parts.group(2)).find()) {
            throw invalid(uri, "its names must not be empty, '.' or '..'");
        }
        return new S3Address(parts.group(1), parts.group(2), null);
    }

    /** As {@link #ofForeign}, for a file that has passed the allowed places. Its writer may have doubled a slash. */
    public static S3Address ofFile(String uri) {
        S3Address plain = ofForeign(withSingleSlashes(uri));
        return uri.equals(withSingleSlashes(uri)) || OPTIONS.matcher(uri).find()
                ? plain
                : new S3Address(plain.bucket, uri.substring(("s3://" + plain.bucket + "/").length()), null);
    }

    public static String withSingleSlashes(String uri) {
        return uri.lastIndexOf("//") <= "s3:".length() ? uri : uri.replaceAll("(?<!^s3:)/{2,}", "/");
    }

    public static S3Address parse(String uri) {
        Matcher parts = FORM.matcher(uri);
        if (!parts.matches()) {
            throw invalid(
                    uri,
                    "write it as s3://bucket/key, or for a store s3://bucket/prefix?endpoint=URL&sse=KIND&kms-key=KEY, where each option may be left out");
        }
        String key = Objects.requireNonNullElse(parts.group(2), "");
        // Some stores and proxies resolve these, which would give one object two names.
        String framed = "/" + key + (key.isEmpty() || key.endsWith("/") ? "" : "/");
        if (framed.contains("//") || framed.contains("/./") || framed.contains("/../") || key.contains("\\")) {
            throw invalid(uri, "its names must not be empty, '.' or '..', or hold a backslash");
        }
        Map<String, String> options = new HashMap<>();
        for (String option :
                parts.group(3) == null ? new String[0] : parts.group(3).split("&", -1)) {
            String[] pair = option.split("=", 2);
            if (options.put(pair[0], pair[1]) != null) {
                throw invalid(uri, "it gives " + pair[0] + " twice");
            }
        }
        String endpoint = options.remove("endpoint");
        return new S3Address(
                parts.group(1),
                key,
                endpoint == null ? null : parseEndpoint(endpoint),
                options.isEmpty()
                        ? null
                        : Encryption.parse(options.getOrDefault("sse", "aws:kms"), options.get("kms-key")));
    }

    static URI parseEndpoint(String text) {
        try {
            URI endpoint =
                    URI.create(URLDecoder.decode(text, StandardCharsets.UTF_8).replaceFirst("/+$", ""));
            if (endpoint.getHost() == null
                    || endpoint.getUserInfo() != null
                    || !List.of("http", "https").contains(String.valueOf(endpoint.getScheme()))) {
                throw new IllegalArgumentException("not a plain HTTP address");
            }
            return endpoint;
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID.error("Invalid S3 endpoint '" + text + "': write it as http(s)://host:port", e);
        }
    }

    /** The same place with a key that is empty or ends in a slash. */
    public S3Address asFolder() {
        return key.isEmpty() || key.endsWith("/") ? this : new S3Address(bucket, key + "/", endpoint, encryption);
    }

    /** The URI without its options. */
    public String location() {
        return "s3://" + bucket + "/" + key;
    }

    @Override
    public String toString() {
        StringJoiner options = new StringJoiner("&", "?", "").setEmptyValue("");
        if (endpoint != null) {
            options.add("endpoint=" + endpoint);
        }
        if (encryption != null) {
            options.add(encryption.toString());
        }
        return location() + options;
    }

    private static TidemarkException invalid(String uri, String advice) {
        return ErrorCode.INVALID.error("Invalid S3 address '" + uri + "': " + advice);
    }
}
