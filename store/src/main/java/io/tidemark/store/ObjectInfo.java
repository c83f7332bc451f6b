package io.tidemark.store;

public record ObjectInfo(String location, long size, String etag) {}
