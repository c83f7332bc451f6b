package io.tidemark.simulation.mutation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Compiles edited copies of a few classes into a folder that goes first on the class path. The checkout is only read. */
final class PatchedBuild {
    private static final List<String> MODULES =
            List.of("core", "store", "format", "timeline", "engine", "migrate", "simulation");

    private PatchedBuild() {}

    static void compile(Path checkout, List<Edit> edits, Path folder) throws IOException {
        Map<String, String> sources = new TreeMap<>();
        for (Edit edit : edits) {
            String source = sources.get(edit.className());
            sources.put(edit.className(), edit.applyTo(source != null ? source : sourceOf(checkout, edit.className())));
        }
        List<String> arguments = new ArrayList<>(List.of(
                "-proc:none", "-parameters", "-cp", System.getProperty("java.class.path"), "-d", folder.toString()));
        Files.createDirectories(folder);
        for (Map.Entry<String, String> source : sources.entrySet()) {
            arguments.add(Files.writeString(
                            folder.resolve(Path.of(source.getKey() + ".java").getFileName()), source.getValue())
                    .toString());
        }
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new)) != 0) {
            throw new IllegalArgumentException(
                    "Cannot compile the patched sources: " + errors.toString(StandardCharsets.UTF_8));
        }
    }

    private static String sourceOf(Path checkout, String className) throws IOException {
        for (String module : MODULES) {
            try (Stream<Path> files = Files.walk(checkout.resolve(module).resolve("src/main/java"))) {
                Optional<Path> found =
                        files.filter(file -> file.endsWith(className + ".java")).findFirst();
                if (found.isPresent()) {
                    return Files.readString(found.get());
                }
            }
        }
        throw new IllegalArgumentException("Cannot find the class " + className + " in " + MODULES);
    }
}
