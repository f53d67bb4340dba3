package io.edgetopk.simulator.faults;

/** What a run can exercise. The simulator counts the runs with each, so that a rare combination does not go unnoticed. */
public enum Feature {
    /** A certificate was true only by the offset of a dormant key. */
    DORMANT_KEYS,
    /** An answer listed a site as merged into another. */
    MERGE,
    /** An answer listed a site in a later generation. */
    RESET,
    WINDOW,
    CLOCK_STEP,
    /** A site was merged, or reset and kept away, while it held dormant keys. */
    REMOVAL_WITH_DORMANT_KEYS,
    /** Dormant keys, a merge, a reset, a window and a clock step, all in one run. */
    COMBINATION,
    /** The same, in a run whose limit on tracked entries exempts it from no deadline. */
    COMBINATION_WITH_ALL_DEADLINES,
    /** The cluster was rebuilt while an answer listed a merged site. */
    REBUILD_AFTER_MERGE,
    /** The cluster was rebuilt while an answer listed a site in a later generation. */
    REBUILD_AFTER_RESET,
    /** The coordinators were restored from backups while a site was down. */
    RESTORE_WITH_ABSENT_SITE,
    /** One backup was restored after retirements, resets, merges or rebuilds that the operator did not repeat. */
    RESTORE_AFTER_COMMANDS,
    /** A log was merged into another site, after the first receiver had saved it and had been cut off. */
    SECOND_RECEIVER,
    /** An answer counted the reports of a log that a reset had replaced. */
    KEPT_REPORTS,
    /** The messages of idle sites were checked. */
    SILENCE,
    BULK_LANE,
    /** A certificate was true only by the rounding error of a count. */
    ROUNDED_COUNTS,
    /** A certificate was true only by the entry of a locator of 32 bits. */
    FULL_LOCATORS,
    /** The same with so few bits that names collide. */
    NARROW_LOCATORS,
    LOCATORS_AND_DORMANT_KEYS,
    /** A period was closed, and its answer was recounted. */
    FINAL_ANSWER,
    /** Every coordinator disk was lost between a period's proof and the sites' learning that it is closed. */
    REBUILD_WHILE_CLOSING,
    /** A query had a ranking over all its records, which was recounted. */
    QUERY,
    /** The same for a query that lacked a site, a range of positions, or the proof of its last ranks. */
    INCOMPLETE_QUERY,
    /** A site has added retained records to a ranking. */
    BACKFILL,
    /** A link to the leader lost a TCP keepalive. */
    LOST_KEEPALIVE
}
