package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.common.ExitCode;
import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only a process of its own can show: the bytes of its arguments, and the files that the shell has opened. */
@Tag("slow")
class RealShellTest {
    private static final String SCAN = "scan one --format csv";

    private static Site site;

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path home) throws IOException {
        site = Site.idle(home);
        site.shell.ok("table create people id:string --key id");
        site.shell.ok("write people - --format csv", "id\nmüller\nm\uFFFDller\nm\uFFFD\uFFFDller\n");
        site.shell.ok("index create people id");
        site.shell.ok("table create one id:long");
        site.write("one", 1);
    }

    @AfterAll
    static void stop() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8", "LC_ALL=POSIX"})
    void aLocaleThatIsMissingOrAsciiIsTakenAsUtf8(String locale) throws Exception {
        assertThat(bash(locale + " tidemark lookup people id müller --format csv")
                        .lines())
                .containsExactly("id", "müller");
    }

    @Test
    void anArgumentThatCannotBeDecodedIsRefused() throws Exception {
        Shell.Result latin = bash("tidemark delete people --key $'m\\xfcller'");
        assertThat(latin.status()).isEqualTo(ExitCode.of(ErrorCode.INVALID));
        assertThat(latin.err()).contains("not UTF-8");
        assertThat(bash("LC_ALL=C main delete people --key müller").err()).contains("LC_ALL");
        assertThat(site.shell.rows("scan people")).hasSize(3);

        assertThat(bash("tidemark lookup people id m\uFFFDller --format csv").lines())
                .containsExactly("id", "m\uFFFDller");
    }

    @Test
    void outputToADescriptorJoinsWhatTheShellWrites() throws Exception {
        bash("""
                echo yesterday >all
                tidemark SCAN -o /dev/stdout >>all
                tidemark SCAN -o /dev/fd/3 3>>all
                { echo before; tidemark SCAN -o /dev/stdout; echo after; } >group
                """.replace("SCAN", SCAN));
        assertThat(linesOf("all")).containsExactly("yesterday", "id", "1", "id", "1");
        assertThat(linesOf("group")).containsExactly("before", "id", "1", "after");
        assertThat(bash("tidemark " + SCAN + " -o /dev/stderr 2>/dev/full").status())
                .isNotZero();
    }

    @Test
    void anOutputFileKeepsItsModeAndItsLinks() throws IOException {
        Path secret = Files.writeString(folder.resolve("secret"), "a longer old text\n");
        Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-r-----"));
        Files.createLink(folder.resolve("twin"), Files.writeString(folder.resolve("linked"), "a longer old text\n"));
        Files.createSymbolicLink(folder.resolve("latest"), Path.of("today"));

        for (String name : new String[] {"secret", "linked", "latest"}) {
            site.shell.ok(SCAN + " -o " + folder.resolve(name));
        }

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
                .isEqualTo("rw-r-----");
        for (String name : new String[] {"secret", "twin", "today"}) {
            assertThat(linesOf(name)).containsExactly("id", "1");
        }
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("secret", "linked", "twin", "latest", "today");
    }

    @Test
    void aCountGoesToTheOutputFile() throws IOException {
        String count = "lookup people id müller --count";
        assertThat(site.shell.ok(count + " -o " + folder.resolve("n")).out()).isEmpty();
        assertThat(linesOf("n")).containsExactly("1");
        site.shell.ok(count + " --json -o " + folder.resolve("n"));
        assertThat(folder.resolve("n")).content().contains("\"count\":1");
    }

    private List<String> linesOf(String name) throws IOException {
        return Files.readAllLines(folder.resolve(name));
    }

    /** {@code tidemark} chooses its locale as the real script does, which would also build the project again. */
    private Shell.Result bash(String script) throws IOException, InterruptedException {
        Path file = Files.writeString(folder.resolve("script"), """
                main() { "$JAVA" -Xmx256m -XX:TieredStopAtLevel=1 %s "$@"; }
                tidemark() (source "$COMMON"; main "$@")
                %s
                """.formatted(Main.class.getName(), script));
        Path errors = folder.resolve("errors");
        ProcessBuilder shell = new ProcessBuilder("bash", "-e", file.toString())
                .directory(folder.toFile())
                .redirectError(errors.toFile());
        shell.environment().keySet().removeIf(name -> name.matches("LANG|LC_.*|TIDEMARK_.*"));
        shell.environment().put("TIDEMARK_SERVER", site.url());
        shell.environment()
                .put("COMMON", Path.of("../bin/common.sh").toRealPath().toString());
        shell.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = shell.start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Shell.Result(process.waitFor(), out, Files.readString(errors));
    }
}
