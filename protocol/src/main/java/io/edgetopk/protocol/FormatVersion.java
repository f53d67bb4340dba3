package io.edgetopk.protocol;

/**
 * The versions of the wire format, the replicated log and snapshots, which share one numbering. A cluster's feature
 * level is the highest version of any command in its log (docs/internals/formats.md).
 */
public final class FormatVersion {
    /** Release 0.1: one ranking, over all time. */
    public static final int FIRST = 1;

    /** Release 0.3. A link has this version or a later one; only stored data is older. */
    public static final int PREVIOUS = 3;

    public static final int LATEST = 4;

    private FormatVersion() {}
}
