package io.tidemark.store;

import io.tidemark.core.ThisMachine;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the system says of the disks below folders. Where it says nothing, nothing is concluded.
 *
 * @param bootId differs between machines, also between clones of one disk, and is the same in one machine's containers
 * @param lastingIds together they name a machine across its reboots
 * @param table the mounts that this process sees
 */
record Mounts(Path bootId, List<Path> lastingIds, Path table) {
    static final Mounts OF_THIS_MACHINE = new Mounts(
            ThisMachine.BOOT_ID,
            Stream.of(
                            "/etc/machine-id",
                            "/sys/class/dmi/id/product_uuid",
                            "/sys/class/dmi/id/board_asset_tag",
                            "/proc/sys/kernel/hostname")
                    .map(Path::of)
                    .toList(),
            Path.of("/proc/self/mountinfo"));

    /** The folder that is mounted, where it is mounted, and a container's own layer. */
    private static final Pattern MOUNT = Pattern.compile("(?:\\S+ ){3}(\\S+) (\\S+) (?:.*upperdir=([^,]+))?.*");

    /** The first ends with a reboot, and the second with a container. */
    List<String> namesOfMachine() {
        return ThisMachine.GIVEN_NAME
                .map(List::of)
                .orElseGet(() -> List.of(
                        machine(), lastingIds.stream().map(ThisMachine::idIn).collect(Collectors.joining(" "))));
    }

    /** Two containers can have different volumes of one disk at the same path. Empty for a bucket. */
    String placeOnItsDisk(URI address) {
        if (!Locations.isFileUri(address.toString())) {
            return "";
        }
        try {
            Path folder = Path.of(
                    Locations.pathOf(address.toString()).toRealPath().toString().replace(" ", "\\040"));
            return new String(Files.readAllBytes(table), StandardCharsets.UTF_8)
                    .lines()
                    .map(MOUNT::matcher)
                    .filter(mount -> mount.matches() && folder.startsWith(mount.group(2)))
                    .reduce((one, later) ->
                            later.group(2).length() >= one.group(2).length() ? later : one)
                    .map(mount -> Objects.requireNonNullElse(mount.group(3), "")
                            + Path.of(mount.group(1))
                                    .resolve(Path.of(mount.group(2)).relativize(folder)))
                    .orElse("");
        } catch (IOException | InvalidPathException unknown) {
            return "";
        }
    }

    /** Tells a folder from a snapshot of its disk, whose files have the same inodes and times. It changes with a reboot. */
    String diskOf(URI address) {
        if (!Locations.isFileUri(address.toString())) {
            return "";
        }
        try {
            return machine() + "/" + Files.getAttribute(Locations.pathOf(address.toString()), "unix:dev");
        } catch (IOException away) {
            return machine();
        }
    }

    private String machine() {
        return ThisMachine.idIn(bootId);
    }
}
