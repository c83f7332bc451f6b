package io.tidemark.simulation.world;

/**
 * A request from one process to another, or to the store.
 *
 * @param subject the object or folder, or a word on what is asked of a server
 */
public record Call(String from, String to, Verb verb, String subject) {
    public static final String STORE = "store";

    public enum Verb {
        READ,
        LIST,
        PUT,
        PUT_IF_ABSENT,
        DELETE,
        ASK
    }

    public boolean writes() {
        return verb == Verb.PUT || verb == Verb.PUT_IF_ABSENT || verb == Verb.DELETE;
    }

    @Override
    public String toString() {
        return from + " > " + to + " " + verb + " " + subject;
    }
}
