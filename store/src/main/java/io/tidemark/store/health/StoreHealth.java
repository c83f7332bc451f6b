package io.tidemark.store.health;

import io.tidemark.core.TidemarkException;
import io.tidemark.store.Twins;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Supplier;

/** How a cluster's stores are doing, as one process sees them. None of it affects an answer. */
public interface StoreHealth {
    StoreHealth UNWATCHED = new StoreHealth() {};

    /** Enough to find the one well store among eight for two objects. */
    int MOST_DRAWS = 512;

    /** Whether an object of another name could go to another store. */
    default boolean hasChoice() {
        return false;
    }

    default boolean hasChoiceFor(String location) {
        return false;
    }

    /** Whether a new object had better take another name, because this one leads to a store that limps. */
    default boolean shouldPassOver(String location) {
        return false;
    }

    /** Whether this draw is turned down. A store that is slower than its peers turns down a share of them, so it need not be overloaded first. */
    default boolean declines(String location) {
        return shouldPassOver(location);
    }

    default List<StoreTrouble> troubles() {
        return List.of();
    }

    /** The stores that have answered nothing for a second, though they were asked. */
    default List<StoreTrouble> silences() {
        return List.of();
    }

    /** Whether there is a data or an upload store, without which the cluster goes on. */
    default boolean hasFurtherStores() {
        return false;
    }

    /** The place in the layout of the data or upload store to which a name leads. */
    default OptionalInt furtherStoreOf(String location) {
        return OptionalInt.empty();
    }

    /** Of each store of the layout. */
    default List<Standing> standings() {
        return List.of();
    }

    /** Makes a request only if this node's knowledge is older than a retirement takes. */
    default void learnOfRetirements() {}

    default Standing standingOf(String location) {
        return Standing.IN_USE;
    }

    /** Whether a name leads to the retired store that has this URI. */
    default boolean wasIn(String store, String location) {
        return false;
    }

    /** For one who waits for a read, which may hang for minutes. */
    default void failIfAway(String location) {}

    /** The error to give up with, if the store of that object has answered nothing for ten seconds. */
    default Optional<TidemarkException> longSilenceOf(String location) {
        return Optional.empty();
    }

    /** Throws unless the store of that object still has its claim, which a blank disk lacks. */
    default void requireClaimBeside(String location) {}

    /** Whether the store of the logs still has its claim. A blank bucket takes any slot, and lacks every other. */
    default boolean logsAreClaimed() {
        return true;
    }

    /** Whether {@link #logsAreClaimed} makes a request. */
    default boolean logsMayBeBlank() {
        return false;
    }

    /**
     * Whether the address of that object's store can lead to another bucket from one request to the next, as a proxy's or a
     * host's can. A write is then proved only by a look for the claim after it, and a read of the object after that.
     */
    default boolean mayBeSwapped(String location) {
        return false;
    }

    /** Whether two objects would share a store, though another could take one. */
    default boolean crowds(String location, String other) {
        return false;
    }

    /** As {@link #crowds}, but a store that is only slow counts too. */
    default boolean crowdsWithoutNeed(String location, String other) {
        return false;
    }

    /** Tries a store now, and returns whether it took a write and a read quickly. */
    default boolean isQuick(int store) {
        return false;
    }

    /** An object's name decides its store, so this draws random names until their objects avoid those that limp, and twins lie apart. */
    default <T> T choose(Supplier<T> draw, Function<T, List<String>> locations) {
        T name = draw.get();
        for (int i = 1; i < MOST_DRAWS && isUnfit(locations.apply(name)); i++) {
            name = draw.get();
        }
        return name;
    }

    private boolean isUnfit(List<String> locations) {
        return locations.stream()
                .anyMatch(one -> declines(one) || (locations.contains(Twins.of(one)) && crowds(one, Twins.of(one))));
    }

    /** A name decides its store. This puts a number into it at that place, if its own store is away or retired. */
    default String inAStoreInUse(String location, int place) {
        String chosen = location;
        for (int salt = 1; standingOf(chosen) != Standing.IN_USE; salt++) {
            chosen = new StringBuilder(location).insert(place, salt + "_").toString();
        }
        return chosen;
    }
}
