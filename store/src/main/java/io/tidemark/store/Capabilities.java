package io.tidemark.store;

import java.util.Optional;

/**
 * What the store of an object does by itself, and what its users must guard against.
 *
 * @param queue names the machine in whose queue its requests wait, if there is one
 * @param keepsChecksums it would itself notice a flipped bit
 * @param mayBeBlank an empty one takes any write and lacks every object, with no error. A folder looks after that itself.
 * @param mayBeSwapped its address can lead to another bucket from one request to the next, as a proxy's or a host's can
 * @param locksNames a put-if-absent that has stalled on its way holds up all other requests for that name, as on MinIO
 */
public record Capabilities(
        Optional<String> queue, boolean keepsChecksums, boolean mayBeBlank, boolean mayBeSwapped, boolean locksNames) {
    /** The queue of all folders. */
    public static final String FOLDERS = "";

    public static final Capabilities MEMORY = new Capabilities(Optional.empty(), false, false, false, false);
    public static final Capabilities FOLDER = new Capabilities(Optional.of(FOLDERS), false, false, false, false);

    /** Only there a bucket's name is its identity. */
    public static final Capabilities AWS = new Capabilities(Optional.empty(), true, true, false, false);

    /** Any other service with S3's interface. */
    public static Capabilities selfHosted(String host) {
        return new Capabilities(Optional.of(host), true, true, true, false);
    }

    public Capabilities lockingNames() {
        return new Capabilities(queue, keepsChecksums, mayBeBlank, mayBeSwapped, true);
    }
}
