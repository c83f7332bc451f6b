package io.tidemark.format.schema;

/** A column, or a field of a nested type. Ids are Parquet field ids, unique in a table and never reused. */
public record Column(int id, String name, Type type, boolean required) {}
