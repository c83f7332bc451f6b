package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each case reads one object in a process of its own, for which a server on loopback is S3, STS and the SSO portal. */
class AwsEnvironmentTest {
    private static final String ROLE = "arn:aws:iam::123456789012:role/tidemark";
    private static final String STS_REPLY = """
            <%1$sResponse><%1$sResult><Credentials>
              <AccessKeyId>FROM-%1$s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
              <SessionToken>token</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
            </Credentials></%1$sResult></%1$sResponse>""";
    private static final String SSO_REPLY = """
            {"roleCredentials": {"accessKeyId": "FROM-SSO", "secretAccessKey": "secret",
              "sessionToken": "token", "expiration": 4070908800000}}""";

    @TempDir
    Path home;

    private HttpServer aws;

    /** The other process. */
    public static final class ReadObject {
        private ReadObject() {}

        public static void main(String[] arguments) {
            try (ObjectStore store = Stores.openPlain(URI.create("s3://bucket"))) {
                System.out.println(new String(store.get("key"), StandardCharsets.UTF_8));
                System.out.println("at " + StorePlace.fullAddressOf(URI.create("s3://bucket")) + " on "
                        + store.capabilitiesOf("key").queue());
            }
        }
    }

    @BeforeEach
    void start() throws IOException {
        aws = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        aws.createContext("/", AwsEnvironmentTest::answer);
        aws.start();
    }

    @AfterEach
    void stop() {
        aws.stop(0);
    }

    @Test
    void takesTheRoleOfAWebIdentity() throws Exception {
        Path token = Files.writeString(home.resolve("token"), "pod");

        assertThat(read("", Map.of("AWS_ROLE_ARN", ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE", token.toString())))
                .contains("Credential=FROM-AssumeRoleWithWebIdentity/", "/eu-west-2/s3/");
    }

    @Test
    void assumesAProfilesRole() throws Exception {
        String profiles = """
                [default]
                role_arn = %s
                source_profile = base
                [profile base]
                aws_access_key_id = BASE
                aws_secret_access_key = secret
                """.formatted(ROLE);

        assertThat(read(profiles, Map.of())).contains("Credential=FROM-AssumeRole/");
    }

    @Test
    void usesASingleSignOnSession() throws Exception {
        String profiles = """
                [default]
                sso_session = work
                sso_account_id = 123456789012
                sso_role_name = tidemark
                [sso-session work]
                sso_start_url = %s
                sso_region = eu-west-2
                """.formatted(endpoint());
        String session = HexFormat.of()
                .formatHex(MessageDigest.getInstance("SHA-1").digest("work".getBytes(StandardCharsets.UTF_8)));
        Files.writeString(
                Files.createDirectories(home.resolve(".aws/sso/cache")).resolve(session + ".json"),
                "{\"accessToken\": \"signed-in\", \"expiresAt\": \"2099-01-01T00:00:00Z\"}");

        assertThat(read(profiles, Map.of())).contains("Credential=FROM-SSO/");
    }

    @Test
    void knowsTheEndpointOfAProfileAndOfItsServicesSection() throws Exception {
        String keys = "[default]\naws_access_key_id = KEY\naws_secret_access_key = secret\n";
        for (String named :
                List.of("endpoint_url = %s\n", "services = own\n[services own]\ns3 =\n  endpoint_url = %s\n")) {
            assertThat(read(
                            keys + named.replace("%s", endpoint()),
                            Map.of("AWS_ENDPOINT_URL", "", "AWS_USE_FIPS_ENDPOINT", "true")))
                    .contains("at s3://bucket/?endpoint=" + endpoint() + " on Optional[127.0.0.1]");
        }
    }

    /** With no credentials either, nothing could be sent if it did guess. */
    @Test
    void doesNotGuessARegionOfAws() throws Exception {
        assertThat(read("", Map.of("AWS_REGION", "", "AWS_ENDPOINT_URL", ""))).contains("Set AWS_REGION");
    }

    private String endpoint() {
        return "http://127.0.0.1:" + aws.getAddress().getPort();
    }

    /** Returns what the process printed. An empty variable is left out. */
    private String read(String profiles, Map<String, String> variables) throws Exception {
        Files.writeString(Files.createDirectories(home.resolve(".aws")).resolve("config"), profiles);
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-Duser.home=" + home,
                        // A request that ignored the endpoint would still not leave this machine.
                        "-Dhttps.proxyHost=127.0.0.1",
                        "-Dhttps.proxyPort=" + aws.getAddress().getPort(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ReadObject.class.getName())
                .redirectErrorStream(true);
        Map<String, String> environment = command.environment();
        environment.clear();
        environment.putAll(Map.of(
                "HOME",
                home.toString(),
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_REGION",
                "eu-west-2",
                "AWS_ENDPOINT_URL",
                endpoint()));
        environment.putAll(variables);
        environment.values().removeIf(String::isEmpty);
        return new String(command.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    /** An object's content is the signature that asked for it. */
    private static void answer(HttpExchange exchange) throws IOException {
        Matcher action = Pattern.compile("Action=(\\w+)")
                .matcher(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
        String reply = switch (exchange.getRequestURI().getPath()) {
            case "/bucket/key" -> exchange.getRequestHeaders().getFirst("Authorization");
            case "/federation/credentials" -> SSO_REPLY;
            default -> action.find() ? STS_REPLY.formatted(action.group(1)) : "unknown";
        };
        exchange.getResponseHeaders().set("ETag", "\"tag\"");
        exchange.sendResponseHeaders(200, reply.length());
        exchange.getResponseBody().write(reply.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }
}
