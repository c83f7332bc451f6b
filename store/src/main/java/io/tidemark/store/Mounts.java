package io.tidemark.store;

import io.tidemark.core.ThisMachine;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What the system says of the disks below folders. Where it says nothing, nothing is concluded.
 *
 * @param bootId differs between machines, also between clones of one disk, and is the same in one machine's containers
 */
record Mounts(Path bootId) {
    static final Mounts OF_THIS_MACHINE = new Mounts(ThisMachine.BOOT_ID);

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
