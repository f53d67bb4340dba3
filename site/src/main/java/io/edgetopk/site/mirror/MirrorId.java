package io.edgetopk.site.mirror;

/** A mirror's id is {@code SITE.NAME}, so the certificate that holds the id also binds the mirror to its site. */
public final class MirrorId {
    private MirrorId() {}

    /** Returns true if {@code mirrorId} names a mirror of {@code siteId}. */
    public static boolean belongsToSite(String mirrorId, String siteId) {
        return mirrorId.lastIndexOf('.') == siteId.length() && mirrorId.startsWith(siteId);
    }

    /**
     * Returns the id of the mirror's site.
     *
     * @throws IllegalArgumentException if {@code mirrorId} does not name a site
     */
    public static String parseSiteId(String mirrorId) {
        int separatorIndex = mirrorId.lastIndexOf('.');
        if (separatorIndex < 1 || separatorIndex == mirrorId.length() - 1) {
            throw new IllegalArgumentException("mirror id='" + mirrorId + "' must be SITE.NAME, such as s1.m1");
        }
        return mirrorId.substring(0, separatorIndex);
    }
}
