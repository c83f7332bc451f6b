package io.tidemark.core;

/** For an experiment: the server's builds go through the designs in the property {@code variants}, two builds each. */
public final class Variant {
    private static final String[] ALL =
            System.getProperty("variants", "default").split(",", -1);
    private static volatile String current = "default";
    private static long lastIndexId = -1;
    private static int builds;

    private Variant() {}

    /** A second attempt takes the default, since it may follow the loss of a piece that was never stored. */
    public static synchronized String begin(long indexId) {
        current = indexId == lastIndexId ? "default" : ALL[builds++ / 2 % ALL.length];
        lastIndexId = indexId;
        return current;
    }

    public static boolean has(String name) {
        return current.contains(name);
    }
}
