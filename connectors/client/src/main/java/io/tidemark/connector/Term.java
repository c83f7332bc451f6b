package io.tidemark.connector;

/** A field with the type that a query has for it, by Iceberg's name, or {@code nested}. */
public record Term(Field field, String type) {}
