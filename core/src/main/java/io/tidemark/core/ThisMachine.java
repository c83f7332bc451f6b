package io.tidemark.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Tells the machine that this process runs on from others. */
public final class ThisMachine {
    /** It differs between machines, also between clones of one disk, and is the same in one machine's containers. */
    public static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    public static final Optional<String> GIVEN_NAME = Optional.ofNullable(System.getenv("TIDEMARK_MACHINE"));

    static final String NAME = GIVEN_NAME.orElseGet(() -> idIn(BOOT_ID));

    private ThisMachine() {}

    /** Empty where the system has no such file. */
    public static String idIn(Path bootId) {
        try {
            return Files.readString(bootId).strip();
        } catch (IOException absent) {
            return "";
        }
    }
}
