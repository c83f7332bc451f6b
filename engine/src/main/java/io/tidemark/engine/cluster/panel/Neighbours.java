package io.tidemark.engine.cluster.panel;

import java.util.Collection;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** The URLs of the nodes that a server has lately heard from, and the feature level that they all read. */
public record Neighbours(
        Supplier<Collection<String>> servers, Supplier<Collection<String>> workers, IntSupplier agreedLevel) {}
