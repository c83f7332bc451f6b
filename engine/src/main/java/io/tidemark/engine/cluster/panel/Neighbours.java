package io.tidemark.engine.cluster.panel;

import java.util.Collection;
import java.util.function.Supplier;

/** The URLs of the nodes that a server has lately heard from. */
public record Neighbours(Supplier<Collection<String>> servers, Supplier<Collection<String>> workers) {}
