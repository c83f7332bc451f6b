package io.tidemark.store;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What the system says of the disks below folders. Where it says nothing, nothing is concluded.
 *
 * @param planned the table of what should be mounted
 * @param present the table of what is
 * @param bootId differs between machines, also between clones of one disk, and is the same in one machine's containers
 */
record Mounts(Path planned, Path present, Path bootId) {
    static final Mounts OF_THIS_MACHINE =
            new Mounts(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"), Path.of("/proc/sys/kernel/random/boot_id"));

    private static final Pattern OCTAL = Pattern.compile("\\\\([0-7]{3})");

    /** Throws if a folder lies on a mount point whose disk is not there. */
    void requireMounted(URI address) {
        if (!Locations.isFileUri(address.toString())) {
            return;
        }
        Path folder = resolved(Locations.pathOf(address.toString()));
        List<Path> mounted = pointsIn(present).toList();
        Optional<Path> nearest = Stream.concat(pointsIn(planned), mounted.stream())
                .filter(point -> point.getNameCount() > 0 && folder.startsWith(point))
                .max(Comparator.comparingInt(Path::getNameCount));
        if (!mounted.isEmpty() && nearest.isPresent() && !mounted.contains(nearest.get())) {
            throw new AbsentStoreException(
                    address.toString(),
                    planned + " lists a disk at " + nearest.get() + ", which is not mounted",
                    " To start a cluster there without that disk, take its line out of " + planned + ".");
        }
    }

    /** Tells a folder from a snapshot of its disk, whose files have the same inodes and times. It changes with a reboot. */
    String diskOf(URI address) {
        if (!Locations.isFileUri(address.toString())) {
            return "";
        }
        String machine = read(bootId).strip();
        try {
            return machine + "/" + Files.getAttribute(Locations.pathOf(address.toString()), "unix:dev");
        } catch (IOException away) {
            return machine;
        }
    }

    private static Stream<Path> pointsIn(Path table) {
        return read(table)
                .lines()
                .map(line -> line.strip().split("\\s+"))
                .filter(fields -> fields.length > 1 && !fields[0].startsWith("#") && fields[1].startsWith("/"))
                .map(fields -> OCTAL.matcher(fields[1])
                        .replaceAll(code ->
                                Matcher.quoteReplacement(Character.toString(Integer.parseInt(code.group(1), 8)))))
                .flatMap(Mounts::asPath);
    }

    /** Another disk's name may not fit this process's locale. */
    private static Stream<Path> asPath(String name) {
        try {
            return Stream.of(Path.of(name));
        } catch (InvalidPathException foreign) {
            return Stream.empty();
        }
    }

    /** Follows the links in as much of a path as exists. */
    private static Path resolved(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException absent) {
            Path parent = path.getParent();
            return parent == null ? path : resolved(parent).resolve(path.getFileName());
        }
    }

    private static String read(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException absent) {
            return "";
        }
    }
}
