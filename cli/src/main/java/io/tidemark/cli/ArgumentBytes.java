package io.tidemark.cli;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Java puts U+FFFD for the bytes of an argument that the locale cannot decode, which would name another key. */
final class ArgumentBytes {
    private static final Path AS_GIVEN = Path.of("/proc/self/cmdline");

    private ArgumentBytes() {}

    static Optional<String> whyGarbled(String[] arguments) {
        Charset charset = Charset.forName(System.getProperty("native.encoding"));
        return Arrays.stream(arguments)
                .filter(argument -> argument.contains("\uFFFD"))
                .findFirst()
                .filter(_ -> !allDecodeAs(charset))
                .map(
                        argument -> "Cannot read the argument '" + argument + "': it is not " + charset
                                + " text, as the locale says. Set LC_ALL to an installed locale with your terminal's encoding.");
    }

    /** Stored text may hold U+FFFD itself, so only the bytes can tell. */
    private static boolean allDecodeAs(Charset charset) {
        try {
            charset.newDecoder().decode(ByteBuffer.wrap(Files.readAllBytes(AS_GIVEN)));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
