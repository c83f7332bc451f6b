package io.tidemark.interop;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.CatalogTests;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Iceberg's own tests of a catalog. They put their tables in namespaces of their own, so a proxy renames those to
 * {@code default}. Each test runs; one that {@code refused-catalog-tests.properties} lists must fail with the message
 * given there, and then counts as skipped.
 */
class StockCatalogTest extends CatalogTests<RESTCatalog> {
    private static final Pattern TABLE_ROUTE = Pattern.compile("/namespaces/(newdb|ns|a)(?=/tables|/register)");
    private static final java.util.Properties REFUSED = new java.util.Properties();

    @TempDir
    static Path folder;

    @RegisterExtension
    static final InvocationInterceptor REFUSALS = new InvocationInterceptor() {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            run(test, call.getExecutable().getName());
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            run(test, call.getExecutable().getName() + call.getArguments());
        }
    };

    static TestCluster cluster;
    static HttpServer proxy;
    static HttpClient http;

    private final List<RESTCatalog> opened = new ArrayList<>();

    @BeforeAll
    static void start() throws IOException {
        try (InputStream listed = StockCatalogTest.class.getResourceAsStream("/refused-catalog-tests.properties")) {
            REFUSED.load(listed);
        }
        cluster = new TestCluster(folder, "cluster", UnaryOperator.identity());
        http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        proxy = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", StockCatalogTest::forward);
        proxy.start();
    }

    @AfterAll
    static void stop() {
        proxy.stop(0);
        http.close();
        cluster.close();
    }

    @AfterEach
    void dropTables() throws IOException {
        for (RESTCatalog catalog : opened) {
            catalog.close();
        }
        cluster.client.tableNames().forEach(name -> cluster.client.table(name).drop());
    }

    @Override
    protected RESTCatalog catalog() {
        return opened.isEmpty()
                ? initCatalog(
                        "tidemark",
                        Map.of(
                                "table-default.default-key1", "catalog-default-key1",
                                "table-default.default-key2", "catalog-default-key2",
                                "table-default.override-key3", "catalog-default-key3",
                                "table-override.override-key3", "catalog-override-key3",
                                "table-override.override-key4", "catalog-override-key4"))
                : opened.getFirst();
    }

    @Override
    protected RESTCatalog initCatalog(String name, Map<String, String> options) {
        opened.add(StockClients.connect(
                name, "http://127.0.0.1:" + proxy.getAddress().getPort() + "/iceberg", options));
        return opened.getLast();
    }

    @Override
    protected boolean supportsServerSideRetry() {
        return true;
    }

    private static void run(InvocationInterceptor.Invocation<Void> test, String name) throws Throwable {
        String reason = REFUSED.getProperty(name);
        try {
            test.proceed();
        } catch (RuntimeException | AssertionError e) {
            if (reason != null && String.valueOf(e.getMessage()).contains(reason)) {
                abort(reason);
            }
            throw e;
        }
        if (reason != null) {
            fail(name + " passes, but is listed as refused");
        }
    }

    private static void forward(HttpExchange exchange) throws IOException {
        Matcher route = TABLE_ROUTE.matcher(exchange.getRequestURI().toString());
        String namespace = route.find() ? route.group(1) : "default";
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.url(0) + route.replaceFirst("/namespaces/default")))
                .method(
                        exchange.getRequestMethod(),
                        HttpRequest.BodyPublishers.ofByteArray(
                                exchange.getRequestBody().readAllBytes()))
                .header("X-Client-Version", exchange.getRequestHeaders().getFirst("X-Client-Version"))
                .build();
        HttpResponse<String> response =
                http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
        byte[] body = response.body()
                .replace("[\"default\"]", "[\"" + namespace + "\"]")
                .replace(": default.", ": " + namespace + ".")
                .getBytes(StandardCharsets.UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(response.statusCode(), body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
