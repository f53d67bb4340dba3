package io.edgetopk.protocol.certificate;

/** What a plan lets a site do with locators. */
public enum LocatorMode {
    /** It states new keys by name, and names the keys of its locators when its link has room. */
    OFF,
    /** It states new keys by name, and keeps its locators. */
    PAUSED,
    ON
}
