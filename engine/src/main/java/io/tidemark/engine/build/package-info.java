/**
 * A build, in the order of its steps:
 *
 * <ol>
 *   <li>{@code Builds} records the plan, and starts a {@code Build}.
 *   <li>{@code Build} divides the table into segments. {@code SegmentBackfill} has workers sort each in pieces ({@code
 *       IndexFiles}), and merge those by key range ({@code MergeRange}).
 *   <li>{@code DebtPayer} covers the files that come without entries meanwhile.
 *   <li>{@code FinalCheck} makes the index ready at zero debt, or at a cut if stragglers keep it above that.
 * </ol>
 *
 * <p>{@code BuildFailures} acts when a step fails, and fails the index only on a proof from {@code BuildInquiry}.
 */
package io.tidemark.engine.build;
