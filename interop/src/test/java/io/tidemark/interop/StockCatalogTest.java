package io.tidemark.interop;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.iceberg.catalog.CatalogTests;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Iceberg's own tests of a catalog. Each test runs; one that {@code refused-catalog-tests.properties} lists must fail with the message
 * given there, and then counts as skipped.
 */
@Tag("slow")
class StockCatalogTest extends CatalogTests<RESTCatalog> {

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

    private final List<RESTCatalog> opened = new ArrayList<>();

    @BeforeAll
    static void start() throws IOException {
        try (InputStream listed = StockCatalogTest.class.getResourceAsStream("/refused-catalog-tests.properties")) {
            REFUSED.load(listed);
        }
        cluster = new TestCluster(folder, "cluster", UnaryOperator.identity());
    }

    @AfterAll
    static void stop() {

        cluster.close();
    }

    @AfterEach
    void dropTables() throws IOException {
        cluster.client.tableNames().forEach(name -> cluster.client.table(name).drop());
        catalog().listNamespaces().stream()
                .filter(namespace -> !namespace.equals(Namespace.of("default")))
                .forEach(catalog()::dropNamespace);
        for (RESTCatalog catalog : opened) {
            catalog.close();
        }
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
        opened.add(StockClients.connect(name, cluster.url(0) + "/iceberg", options));
        return opened.getLast();
    }

    @Override
    protected boolean requiresNamespaceCreate() {
        return true;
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
}
