package io.tidemark.timeline.state;

/**
 * An object with the sorted digests of files that can never be committed again.
 *
 * @param before all of them were committed or voided before this instant. Where that is above the ledger's {@code voidBefore}, the commit just before it brought them all.
 */
public record ReceiptRun(String location, long count, long before) {}
