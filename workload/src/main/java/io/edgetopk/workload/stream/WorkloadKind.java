package io.edgetopk.workload.stream;

import java.util.Locale;

/** The shape of the traffic. In all of them site sizes are log-normal and differ up to tenfold. */
public enum WorkloadKind {
    /** Every site draws from the same Zipf distribution. */
    ZIPF,
    /** Zipf with a log-normal factor for each key in each of 12 regions, and another at each site. */
    REGIONAL,
    /** Regional, and each key's log popularity follows a mean-reverting walk. */
    DRIFTING,
    /** Regional, then a load peak in which new keys climb to the k-th rank and stay nearly tied across it. */
    FLASH_CROWD,
    /** Regional, then drifting from half the flash crowd's start time, then the flash crowd as well. */
    MIXED,
    /** Zipf over groups of keys. The keys of a group have equal counts, so the key decides their order. */
    TIES,
    /** All keys are equally likely. */
    FLAT,
    /** Live video only: each channel has a new segment every 6 s, and the audiences differ up to threefold. */
    VIDEO,
    /** Drifting, with each popular object replaced by a new one every 10 minutes, and a tenth of live video. */
    CDN,
    /** CDN traffic, then the flash crowd as well. */
    CDN_CROWD,
    /** Drifting, with half live video. Audiences differ a hundredfold, and 4 of 5 channels are watched in one region. */
    CHANNELS,
    /** Live video, of which 1.5% of the requests are for a random earlier segment. */
    REPLAY;

    /** Returns whether the expected ranking is skewed and constant, which is the premise of the message bound. */
    public boolean hasStableRanking() {
        return this == ZIPF || this == REGIONAL;
    }

    boolean isRegional() {
        return this == REGIONAL || this == DRIFTING || this == CDN || this == CHANNELS || hasFlashCrowd();
    }

    public boolean hasFlashCrowd() {
        return this == FLASH_CROWD || this == MIXED || this == CDN_CROWD;
    }

    public boolean isCdn() {
        return this == CDN || this == CDN_CROWD;
    }

    /** Returns the name used on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
