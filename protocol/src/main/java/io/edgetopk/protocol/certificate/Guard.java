package io.edgetopk.protocol.certificate;

/** How far a count may be from its anchor before the site reports it. */
public enum Guard {
    /** The site reports every change. */
    EXACT,
    /** A wide bound on a key of the watch list, which the order rule constrains further. */
    WIDE,
    /** A wide bound on a key that only passed this site's border. The site may evict it. */
    LOCAL
}
