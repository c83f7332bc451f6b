package io.tidemark.client;

import java.util.List;

/** An index compared with a scan at one instant. */
public record Verification(boolean exact, long instant, long rows, long missing, long extra, List<String> problems) {}
