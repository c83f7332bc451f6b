package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.common.Terminal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DropIndexTest {
    @Test
    void itAsksOnATerminalAndNotInAScript(@TempDir Path folder) throws IOException {
        try (Site site = Site.idle(folder)) {
            site.shell.ok("table create t id:long");
            assertThat(site.shell.ok("index create t id --estimate").out()).contains("Nothing was built");
            site.shell.ok("index create t id --name asked");
            site.shell.ok("index create t id --name scripted");

            site.shell.ok("index drop t scripted");
            assertThat(dropAnswering(site, "\n")).contains("Drop it? [y/N]", "was not dropped");
            assertThat(site.info("t").indexes()).hasSize(1);
            dropAnswering(site, "y\n");

            assertThat(site.info("t").indexes()).isEmpty();
        }
    }

    private static String dropAnswering(Site site, String answer) {
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        Main.run(
                new Terminal(
                        new ByteArrayInputStream(answer.getBytes(UTF_8)),
                        OutputStream.nullOutputStream(),
                        new PrintStream(err, true, UTF_8),
                        site.shell.environment(),
                        site.shell.folder(),
                        true),
                "index",
                "drop",
                "t",
                "asked");
        return err.toString(UTF_8);
    }
}
