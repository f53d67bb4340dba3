package io.edgetopk.protocol;

/** The one version of the wire format, the replicated log and snapshots (docs/internals/formats.md). */
public final class FormatVersion {
    public static final int LATEST = 6;

    /** The codecs read stored data from this version on. The module {@code importer} reads the earlier ones. */
    public static final int FIRST_READABLE = 5;

    private FormatVersion() {}
}
