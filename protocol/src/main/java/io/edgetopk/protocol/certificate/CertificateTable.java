package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One ranking's certificates by site id, with the ids of their keys, and their sums over the reachable and the unreachable sites.
 *
 * <p>The key ids follow each change at once. The sums follow when they are read: by subtraction if few sites have changed,
 * and otherwise from zero. A replaced certificate is retained only while it may have to be subtracted.
 */
final class CertificateTable {
    /** Subtraction would save time up to half of the sites, but needs their replaced certificates in memory. */
    private static final int MAX_SUBTRACTED_SITES_DIVISOR = 4;

    /** A shard takes at least this many entries, and this many for each key, so that adding up its sums costs little. */
    private static final int MIN_SHARD_ENTRIES = 1 << 16;

    private static final int MIN_SHARD_ENTRIES_PER_KEY = 8;
    private static final int MAX_SHARD_COUNT = 8;

    /** Updates the sums of some of the changed sites, on any thread. The first shard has the table's own sums, and any other their changes. */
    private final class Shard {
        final EntrySums reachable = new EntrySums(keys);
        final EntrySums unreachable = new EntrySums(keys);
        private int[] entryIndexes = IntArrays.EMPTY_ARRAY;

        void updateSums(Site site) {
            site.isChanged = false;
            if (site.summedIn != null) {
                selectSums(site.summedIn).addEntries(site.summed, site.summedJoins, -1);
                releaseSummed(site);
            }
            if (site.summed.keyIds() != site.current.keyIds()) {
                entryIndexes = IntArrays.grow(entryIndexes, keys.getIdLimit(), 0);
                site.summedJoins = keys.findJoins(site.current.keyIds(), entryIndexes);
            }
            site.summed = site.current;
            site.summedIn = site.selectedSums;
            if (site.summedIn != null) {
                site.summed.certificate().retainEntries();
                selectSums(site.summedIn).addEntries(site.summed, site.summedJoins, 1);
            }
        }

        private EntrySums selectSums(EntrySums tableSums) {
            return tableSums == reachableSums ? reachable : unreachable;
        }
    }

    /** One site's certificate, and what the sums have of it. */
    static final class Site {
        final String id;
        private IndexedCertificate current = IndexedCertificate.EMPTY;

        /** Null while the site is not selected. */
        private @Nullable EntrySums selectedSums;

        private @Nullable EntrySums summedIn;

        /** What {@link #summedIn} has, with a reference to its entries; and its {@link KeyTable#findJoins joins}. */
        private IndexedCertificate summed = IndexedCertificate.EMPTY;

        private int[] summedJoins = KeyTable.NO_JOINS;
        private boolean isChanged;
        private long selectionNumber;

        /** Copied from the certificate, so that a verification reads one object for each site. */
        long border;

        int entryCount;
        long dormantExcess;
        boolean isStopped;

        /** The certificate's tie key, if it has raised its border. */
        @Nullable
        Key tieKey;

        private Site(String id) {
            this.id = id;
        }

        private void setCertificate(Certificate certificate, KeyTable keys) {
            Backlog backlog = certificate.backlog();
            current = current.replaceWith(certificate, keys);
            entryCount = current.keyIds().length;
            border = certificate.getBorder();
            dormantExcess = backlog.dormantExcess();
            isStopped = certificate.coverage().stopped();
            tieKey = backlog.raisedBorder() > certificate.getPlannedBorder() ? backlog.tieKey() : null;
        }
    }

    final KeyTable keys;
    private final EntrySums reachableSums;
    private final EntrySums unreachableSums;
    private final Map<String, Site> sites = new HashMap<>();
    private final List<Site> changedSites = new ArrayList<>();
    private final List<Shard> shards = new ArrayList<>();

    /** The selected sites, with the reachable ones first. */
    private List<Site> selectedSites = List.of();

    private int reachableCount;
    private long selectionNumber;
    private boolean areReachableSumsDiscarded;

    CertificateTable(Locators locators) {
        keys = new KeyTable(locators);
        shards.add(new Shard());
        reachableSums = shards.get(0).reachable;
        unreachableSums = shards.get(0).unreachable;
    }

    /** Returns the empty certificate for an unknown site. */
    IndexedCertificate getCertificate(String siteId) {
        Site site = sites.get(siteId);
        return site == null ? IndexedCertificate.EMPTY : site.current;
    }

    List<String> listSiteIds() {
        return List.copyOf(sites.keySet());
    }

    List<Site> getSelectedSites(boolean includesUnreachable) {
        return includesUnreachable ? selectedSites : selectedSites.subList(0, reachableCount);
    }

    /** The caller must keep the entries of {@code certificate} readable until it has replaced it. */
    void putCertificate(String siteId, Certificate certificate) {
        Site site = sites.computeIfAbsent(siteId, Site::new);
        if (!certificate.hasSameEntryBounds(site.current.certificate())) {
            markChanged(site);
        }
        site.setCertificate(certificate, keys);
    }

    /** Chooses the sites in the sums. A site without a certificate has the empty one. */
    void selectSites(Collection<String> reachableIds, Collection<String> unreachableIds) {
        List<Site> previousSites = selectedSites;
        selectionNumber++;
        selectedSites = new ArrayList<>(reachableIds.size() + unreachableIds.size());
        reachableCount = reachableIds.size();
        reachableIds.forEach(siteId -> selectSite(siteId, reachableSums));
        unreachableIds.forEach(siteId -> selectSite(siteId, unreachableSums));
        for (Site site : previousSites) {
            if (site.selectionNumber != selectionNumber) {
                site.selectedSums = null;
                markChanged(site);
            }
        }
    }

    /** See {@link Verifier#updateSums}. */
    void updateSums(Consumer<List<Runnable>> runner) {
        long entryCount = 0;
        for (Site site : changedSites) {
            entryCount += site.entryCount;
        }
        long shardEntryCount = Math.max(MIN_SHARD_ENTRIES, (long) MIN_SHARD_ENTRIES_PER_KEY * keys.getIdLimit());
        updateSums((int) Math.max(1, Math.min(MAX_SHARD_COUNT, entryCount / shardEntryCount)), runner);
    }

    private void updateSums(int shardCount, Consumer<List<Runnable>> runner) {
        while (shards.size() < shardCount) {
            shards.add(new Shard());
        }
        int siteCount = changedSites.size();
        runner.accept(IntStream.range(0, shardCount)
                .<Runnable>mapToObj(index -> () -> changedSites
                        .subList(siteCount * index / shardCount, siteCount * (index + 1) / shardCount)
                        .forEach(shards.get(index)::updateSums))
                .toList());
        for (Shard shard : shards.subList(1, shardCount)) {
            reachableSums.addSums(shard.reachable);
            unreachableSums.addSums(shard.unreachable);
            shard.reachable.clear();
            shard.unreachable.clear();
        }
        for (Site site : changedSites) {
            if (site.summedIn == null && site.current.certificate().equals(Certificate.EMPTY)) {
                sites.remove(site.id);
            }
        }
        changedSites.clear();
        areReachableSumsDiscarded = false;
    }

    /** Returns the sums over the selected sites. They are valid until the next change. */
    EntrySums computeSums(boolean includesUnreachable) {
        updateSums(1, tasks -> tasks.forEach(Runnable::run));
        reachableSums.coverAllIds();
        unreachableSums.coverAllIds();
        return includesUnreachable && reachableCount < selectedSites.size()
                ? reachableSums.plus(unreachableSums)
                : reachableSums;
    }

    private void selectSite(String siteId, EntrySums sums) {
        Site site = sites.computeIfAbsent(siteId, Site::new);
        site.selectionNumber = selectionNumber;
        selectedSites.add(site);
        if (site.selectedSums != sums) {
            site.selectedSums = sums;
            markChanged(site);
        }
    }

    private void markChanged(Site site) {
        if (site.isChanged) {
            return;
        }
        site.isChanged = true;
        changedSites.add(site);
        if (!areReachableSumsDiscarded && changedSites.size() > 1 + sites.size() / MAX_SUBTRACTED_SITES_DIVISOR) {
            areReachableSumsDiscarded = true;
            reachableSums.clear();
            for (Site other : sites.values()) {
                if (other.summedIn == reachableSums) {
                    releaseSummed(other);
                    markChanged(other);
                }
            }
        }
    }

    private static void releaseSummed(Site site) {
        site.summedIn = null;
        site.summed.certificate().releaseEntries();
    }
}
