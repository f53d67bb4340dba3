package io.edgetopk.site.storage.count;

import io.edgetopk.site.storage.disk.StoreDirectory;
import io.edgetopk.site.storage.table.KeyHasher;
import io.edgetopk.site.storage.table.PageMemory;
import java.util.concurrent.atomic.AtomicLong;

/** What the rankings of one store share. Thread-safe. */
record CountContext(
        StoreDirectory directory,
        PageMemory memory,
        KeyHasher hasher,
        RankingShares shares,
        AtomicLong lookupCount,
        AtomicLong scanCount) {}
