package io.edgetopk.protocol.coordinator.state;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.IndexedCertificate;
import io.edgetopk.protocol.certificate.KeyTable;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.coordinator.Answer.BlockedReason;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A set of sites, all or only the reachable ones, with what their certificates prove. It is valid until one of them changes. */
public final class RankingScope {
    /** The bits of a key's role in a blockage. */
    private static final byte UNPROVED = 1;

    private static final byte LOCATOR_OF_UNPROVED = 2;

    private final List<RankedSite> sites;

    /** Those of {@link #sites} in the ranking's {@link SiteTable}. */
    private final BitSet rows;

    private final MergedSites mergedSites;
    private final SitePositions positions;
    private final Verifier verifier;
    private final VerificationResult result;
    private final @Nullable BigInteger total;
    private final int siteCapacity;
    private @Nullable Blockage blockage;

    /** Why a ranking cannot be proved, and the sites responsible. */
    record Blockage(BlockedReason reason, List<String> siteIds) {}

    /** {@code result} is that of {@code verifier} over the sites at {@code rows} of {@code table}. */
    RankingScope(
            SiteTable table,
            BitSet rows,
            MergedSites mergedSites,
            Verifier verifier,
            VerificationResult result,
            int siteCapacity) {
        this.rows = rows;
        this.mergedSites = mergedSites;
        this.verifier = verifier;
        this.siteCapacity = siteCapacity;
        sites = table.listSites(rows);
        positions = table.capturePositions(rows, mergedSites);
        this.result = result;
        total = result.limitReached() || !mergedSites.conflictingSiteIds().isEmpty() ? null : table.sumTotals(rows);
    }

    /** Returns the scope of a ranking that has not been verified. */
    static RankingScope createEmpty(SiteTable table) {
        var verifier = new Verifier(new DormantKeys(), Locators.createForCluster(0));
        return new RankingScope(table, new BitSet(), MergedSites.NONE, verifier, verifier.verify(1, false), 1);
    }

    /** Returns the sites in order of id, without those that are merged into another. */
    public List<RankedSite> sites() {
        return sites;
    }

    public MergedSites mergedSites() {
        return mergedSites;
    }

    public VerificationResult result() {
        return result;
    }

    public int siteCapacity() {
        return siteCapacity;
    }

    /** Returns the positions of the sites, and of those merged into them. */
    SitePositions positions() {
        return positions;
    }

    boolean isProved() {
        return result.isProved() && mergedSites.conflictingSiteIds().isEmpty();
    }

    /** Returns true if this scope is that of {@code selector} over the sites at {@code selectedRows} of {@code table}. */
    boolean hasSites(Verifier selector, SiteTable table, BitSet selectedRows) {
        return verifier.equals(selector) && positions.ids() == table.getIds() && rows.equals(selectedRows);
    }

    /** Returns the length of the first site's watch list. */
    int countWatchedKeys() {
        return sites.isEmpty()
                ? 0
                : (int) sites.get(0).certificate.entries().stream()
                        .filter(Entry::isWatched)
                        .count();
    }

    List<VerificationResult.Bounds> getProvedPrefix() {
        return mergedSites.conflictingSiteIds().isEmpty() ? result.getProvedPrefix() : List.of();
    }

    /** Returns the sum of all keys' counts, or null if a site has stopped counting or an event could count twice. */
    @Nullable
    BigInteger total() {
        return total;
    }

    /** Returns true if a site has half of its capacity, or may have less only because keys have become dormant. */
    boolean isNearStateLimit() {
        return sites.stream()
                .map(site -> site.certificate)
                .anyMatch(certificate -> certificate.limits().dormancyThreshold() > 0
                        || verifier.hasDormantKeys()
                        || certificate.getCapacityUnits() > siteCapacity / 2);
    }

    /** The first call can read every certificate. Two publications and each change of a stale flag share its result. */
    Blockage explainBlockage(SiteTable table) {
        if (blockage == null) {
            blockage = findBlockage(table);
        }
        return blockage;
    }

    private Blockage findBlockage(SiteTable table) {
        if (!mergedSites.conflictingSiteIds().isEmpty()) {
            return new Blockage(BlockedReason.MERGE_CONFLICT, mergedSites.conflictingSiteIds());
        } else if (result.limitReached()) {
            return new Blockage(
                    BlockedReason.TOTAL_LIMIT,
                    getIds(sites.stream()
                            .filter(site -> site.certificate.coverage().stopped())
                            .toList()));
        }
        List<RankedSite> backlogged = table.listBackloggedSites(rows);
        if (!backlogged.isEmpty()) {
            return new Blockage(BlockedReason.LINK_LIMIT, getIds(backlogged));
        }
        List<RankedSite> unreachableSites = table.listUnreachableSites();
        List<RankedSite> excludedHolders = unreachableSites.stream()
                .filter(site -> site.certificate.limits().dormancyThreshold() > 0 && !rows.get(site.row))
                .filter(site -> !mergedSites.merges().containsKey(site.getId()))
                .toList();
        if (!excludedHolders.isEmpty() && result.hasUnprovedDormantKey()) {
            return new Blockage(BlockedReason.UNREACHABLE_SITES, getIds(excludedHolders));
        }
        List<RankedSite> unreachable = selectImpreciseSites(unreachableSites);
        List<RankedSite> full = selectImpreciseSites(table.listFullSites(siteCapacity));
        if (!unreachable.isEmpty() && !isBlockedByBordersOf(full)) {
            return new Blockage(BlockedReason.UNREACHABLE_SITES, getIds(unreachable));
        }
        return full.isEmpty()
                ? new Blockage(BlockedReason.RESOLVING, getIds(selectImpreciseSites(sites)))
                : new Blockage(BlockedReason.STATE_LIMIT, getIds(full));
    }

    /**
     * Returns true if the borders that the capacity forces on {@code fullSites} leave rank k open by themselves, so
     * that the return of no site can help. A tie of tracked keys is different for a full site that is unreachable: it
     * has not been asked for those keys yet.
     */
    private boolean isBlockedByBordersOf(List<RankedSite> fullSites) {
        long borderSum = fullSites.stream()
                .filter(site -> site.isReachable() || !result.borderProved())
                .mapToLong(site -> site.certificate.backlog().raisedBorder())
                .sum();
        List<VerificationResult.Bounds> candidates = result.candidates();
        long nextEstimate =
                candidates.size() > result.k() ? candidates.get(result.k()).estimate() : 0;
        return borderSum > 0 && borderSum >= result.getKthEstimate() - nextEstimate;
    }

    /** Returns those of {@code candidates} that are in this scope, and whose certificates leave open a count that the proof needs. */
    private List<RankedSite> selectImpreciseSites(List<RankedSite> candidates) {
        Stream<RankedSite> included = candidates.stream().filter(site -> rows.get(site.row));
        if (!result.borderProved()) {
            return included.filter(site -> site.certificate.getBorder() > 0).toList();
        }
        KeyTable keys = verifier.getKeyTable();
        byte[] roles = new byte[keys.getIdLimit()];
        for (Key key : result.unprovedKeys()) {
            int id = keys.findId(key);
            int locatorId = keys.findLocatorId(id);
            if (id != KeyTable.NO_ID) {
                roles[id] |= UNPROVED;
            }
            if (locatorId != KeyTable.NO_ID) {
                roles[locatorId] |= LOCATOR_OF_UNPROVED;
            }
        }
        return included.filter(site -> isImprecise(
                        verifier.getCertificate(site.getId()),
                        roles,
                        result.unprovedKeys().size()))
                .toList();
    }

    /** {@code roles} is by key id. {@code unprovedCount} includes the keys that no site tracks, which have no id. */
    private static boolean isImprecise(IndexedCertificate indexed, byte[] roles, int unprovedCount) {
        Certificate certificate = indexed.certificate();
        int[] keyIds = indexed.keyIds();
        // The ids take a tenth of the memory of the rows, so they are read first.
        if (certificate.getBorder() > 0 || certificate.limits().dormancyThreshold() > 0) {
            int trackedCount = 0;
            for (int id : keyIds) {
                trackedCount += roles[id] & UNPROVED;
            }
            if (trackedCount < unprovedCount) {
                return true;
            }
        }
        Entry entry = certificate.createEntryView();
        for (int index = 0; index < keyIds.length; index++) {
            if (roles[keyIds[index]] != 0
                    && certificate.getLowerBound(entry.moveTo(index)) < certificate.getUpperBound(entry)) {
                return true;
            }
        }
        return false;
    }

    private static List<String> getIds(List<RankedSite> sites) {
        return sites.stream().map(RankedSite::getId).toList();
    }
}
