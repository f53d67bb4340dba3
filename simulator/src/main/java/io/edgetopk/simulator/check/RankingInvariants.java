package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.protocol.coordinator.RankingStatus;
import io.edgetopk.protocol.coordinator.RegisteredSite;
import io.edgetopk.protocol.coordinator.Verification;
import io.edgetopk.protocol.coordinator.state.LateAdoptions;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.RankingDefinition;
import io.edgetopk.protocol.ranking.SiteEntry;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.cluster.SimulatedRaftLog;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.workload.check.Oracle;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Checks the answers and certificates of one ranking, from its creation until its deletion. */
public final class RankingInvariants {
    /** A site allows for a clock error of 2 s in the time of a creation, and knows the times of its batches to within 1 s. */
    private static final long BACKFILL_TOLERANCE_MS = 3000;

    private final Map<String, ExpectedLog> expectedLogs;
    private final List<Key> keys;
    private final int id;
    private final RankingDefinition definition;
    private final WindowInvariants windowInvariants;
    private final AnswerSeries mainSeries = new AnswerSeries(this::computeRanking, this::mayBeDropped);
    private final AnswerSeries reachableSeries = new AnswerSeries(this::computeRanking, this::mayBeDropped);
    private final AnswerSeries prefixSeries = new AnswerSeries(this::computeRanking, this::mayBeDropped);
    private final AnswerSeries currentSeries = new AnswerSeries(this::computeRanking, this::mayBeDropped);
    private final Map<String, TrueCertificates> certificates = new LinkedHashMap<>();
    private Set<VerificationResult> checkedResults = Set.of();
    private boolean hasAnswer;
    private boolean isRebuilt;
    private boolean isRestored;

    /** When the creation could first be confirmed to the operator. */
    private long adoptedAtUs = Long.MAX_VALUE;

    private boolean hasHadDormantKeys;
    private boolean hasExceededOffsetLimit;

    RankingInvariants(
            Map<String, ExpectedLog> expectedLogs,
            List<Key> keys,
            ClockHistory clocks,
            int id,
            RankingDefinition definition,
            long createdAtMs) {
        this.id = id;
        this.expectedLogs = expectedLogs;
        this.keys = keys;
        this.definition = definition;
        windowInvariants = new WindowInvariants(definition, createdAtMs, expectedLogs, clocks);
        Map<Key, Integer> keyIds = new HashMap<>();
        keys.forEach(key -> keyIds.put(key, keyIds.size()));
        expectedLogs
                .keySet()
                .forEach(siteId ->
                        certificates.put(siteId, new TrueCertificates(siteId, expectedLogs, definition, keys, keyIds)));
    }

    /** Returns false until the first answer, and again after a rebuild until the next. */
    public boolean hasAnswer() {
        return hasAnswer;
    }

    public int getId() {
        return id;
    }

    public Window getWindow() {
        return definition.window();
    }

    public Optional<Answer> getLatest() {
        return mainSeries.getLatest();
    }

    public Optional<Answer> getLatestReachable() {
        return reachableSeries.getLatest();
    }

    public Optional<Answer> getLatestCurrent() {
        return currentSeries.getLatest();
    }

    /** Returns whether the site's latest process must count this ranking. */
    public boolean isSelected(String siteId) {
        return getExpectedLog(siteId).labels.isSelectedNow(definition);
    }

    /** Returns the main answer, or the reachable one if a site has left without its counts, whose last certificate can block the other for good. */
    public Optional<Answer> getLatestOfSelectedSites() {
        return getLatest()
                .filter(answer -> answer.sites().stream()
                        .allMatch(site -> isSelected(site.id()) || site.state() != Answer.SiteState.RETIRED))
                .or(this::getLatestReachable);
    }

    public boolean hasLackedLabels(String siteId) {
        return !getExpectedLog(siteId).labels.wasAlwaysSelected(definition);
    }

    void handleLogErased() {
        isRebuilt = true;
    }

    void handleLogRestored() {
        isRestored = true;
    }

    /** Only a rebuilt cluster forgets a site, and a restored one a kept log, and only one without the labels and the counts. */
    private boolean mayBeDropped(String siteId) {
        return (isRebuilt || (isRestored && ExpectedLog.isKeptLog(siteId))) && hasLackedLabels(siteId);
    }

    /**
     * Returns whether the ranking has every saved event of a stopped site through another site. In a window, it is
     * enough that all of them have expired. A blocked main answer keeps the sites of its last proof,
     * so the prefix, which is over the same sites, is used instead.
     */
    public boolean isMerged(String siteId) {
        Optional<Answer> latest = getLatest()
                .flatMap(answer ->
                        answer.status() == Answer.Status.BLOCKED ? prefixSeries.getLatest() : Optional.of(answer));
        Optional<Answer.Site> site = latest.flatMap(answer -> findSite(answer, siteId));
        long windowStartMs = latest.stream()
                .flatMap(answer -> answer.sites().stream())
                .mapToLong(Answer.Site::windowStartMs)
                .max()
                .orElse(Coverage.NO_WINDOW);
        return site.isPresent()
                && (site.get().mergedInto() != null || !getWindow().isAllTime())
                && !getExpectedLog(siteId)
                        .hasSavedEventAfter(
                                site.get().mergedInto() == null ? 0 : site.get().watermark(), windowStartMs);
    }

    /** Returns whether wrong clocks have moved the window of a site ahead of where it should be. */
    public boolean startsAhead(String siteId) {
        return getLatest()
                .flatMap(answer -> findSite(answer, siteId))
                .filter(windowInvariants::startsAhead)
                .isPresent();
    }

    boolean hasDormantKeys(String siteId) {
        return Objects.requireNonNull(certificates.get(siteId)).hasDormantKeys();
    }

    boolean hasHadDormantKeys() {
        return hasHadDormantKeys;
    }

    boolean hasHadLocatedKey() {
        return certificates.values().stream().anyMatch(TrueCertificates::hasHadLocatedKey);
    }

    boolean hasHadRoundedCount() {
        return certificates.values().stream().anyMatch(TrueCertificates::hasHadRoundedCount);
    }

    long getCheckedCount() {
        return mainSeries.getCheckedCount() + reachableSeries.getCheckedCount();
    }

    void checkState(CoordinatorProtocol protocol, String name, RankingStatus ranking) {
        Answer answer = ranking.answer();
        hasAnswer = answer != null;
        Optional<Answer> previous = mainSeries.getLatest();
        if (answer != null && mainSeries.checkNext(answer)) {
            previous.ifPresent(older -> checkSameBranches(older, answer, ranking.createdAtMs()));
            checkLostLogs(answer);
            checkLossFlags(answer);
        }
        Answer reachable = ranking.reachableAnswer();
        if (reachable != null && reachableSeries.checkNext(reachable)) {
            checkLostLogs(reachable);
        }
        Optional.ofNullable(ranking.prefixAnswer()).ifPresent(prefixSeries::checkNext);
        Optional.ofNullable(ranking.currentAnswer()).ifPresent(currentSeries::checkNext);
        checkCurrentView(ranking);
        checkCertificates(protocol, name);
        checkVerifications(
                protocol.listVerifications(name), ranking.definition().exactCounts());
    }

    private void checkVerifications(List<Verification> verifications, boolean requiresExactCounts) {
        Set<VerificationResult> results = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Verification verification : verifications) {
            if (results.add(verification.result())
                    && !checkedResults.contains(verification.result())
                    && !verification.certificates().isEmpty()) {
                ReferenceVerifier.checkResult(verification, requiresExactCounts);
            }
        }
        checkedResults = results;
    }

    /**
     * The offsets of a site that has left would block every near-tie of the key. If a total still has them, they are part
     * of the sum over any one holder, so those sums add up to too much. The coordinator can subtract them while it has
     * room for single offsets, up to 2^24. Once the ranking has had more than {@code maxOffsetCount}, the keys that lack them are exempt.
     */
    public void checkOffsetSums(Verification verification, long maxOffsetCount) {
        // The kept reports of a lost log have offsets like a site.
        int holderCount =
                Math.max(expectedLogs.size(), verification.certificates().size());
        hasExceededOffsetLimit |= (long) verification.dormantKeys().getKeyCount() * holderCount > maxOffsetCount;
        Predicate<Key> isExempt =
                key -> hasExceededOffsetLimit && verification.dormantKeys().lacksSiteOffsets(key);
        Set<String> siteIds = verification.certificates().keySet();
        Map<Key, Long> expectedSums = new HashMap<>();
        for (String siteId : siteIds) {
            verification.dormantKeys().sumOffsets(Set.of(siteId)).forEach((key, offset) -> {
                long maxOffset =
                        Objects.requireNonNull(certificates.get(siteId)).getMaxOffset(key);
                if (offset > maxOffset && !isExempt.test(key)) {
                    throw new PromiseViolation("liveness: key=" + key + " has offset=" + offset + " at site=" + siteId
                            + ", above its true count with headroom=" + maxOffset);
                }
                expectedSums.merge(key, offset, Long::sum);
            });
        }
        Map<Key, Long> sums = new HashMap<>(verification.dormantKeys().sumOffsets(siteIds));
        sums.keySet().removeIf(isExempt);
        expectedSums.keySet().removeIf(isExempt);
        if (!sums.equals(expectedSums)) {
            throw new PromiseViolation(
                    "liveness: offsetSums=" + sums + " at " + siteIds + ", expected " + expectedSums);
        }
    }

    /** The view is the first of the three answers that is not blocked. It may leave a main answer that is no longer proved earlier. */
    private static void checkCurrentView(RankingStatus ranking) {
        Answer current = ranking.currentAnswer();
        List<Answer> sources = Arrays.asList(ranking.answer(), ranking.reachableAnswer(), ranking.prefixAnswer());
        for (Answer.Scope scope : Answer.Scope.values()) {
            Answer source = sources.get(List.of(Answer.Scope.values()).indexOf(scope));
            if (source == null
                    || source.status() == Answer.Status.BLOCKED
                    || (scope == Answer.Scope.REACHABLE && source.sites().isEmpty())) {
                continue;
            }
            Answer prefix = ranking.prefixAnswer();
            if (scope == Answer.Scope.ALL
                    && current != null
                    && current.scope() != scope
                    && prefix != null
                    && prefix.asOfEpochMs() != source.asOfEpochMs()) {
                continue;
            }
            if (current != null
                    && current.scope() == Answer.Scope.PREFIX
                    && scope == Answer.Scope.REACHABLE
                    && isBehind(source, current)) {
                continue;
            }
            if (current == null
                    || current.scope() != scope
                    || !current.ranking().equals(source.ranking())
                    || !current.sites().equals(source.sites())) {
                throw new PromiseViolation(
                        "P4: the current view is " + current + ", expected scope=" + scope + " of " + source);
            }
            return;
        }
    }

    /** Returns whether P3 forbids a change from {@code shown} to {@code answer}. */
    private static boolean isBehind(Answer answer, Answer shown) {
        Comparator<Answer.Site> byPosition = Comparator.comparingInt(Answer.Site::generation)
                .thenComparingLong(Answer.Site::watermark)
                .thenComparingLong(Answer.Site::windowStartMs);
        return answer.sites().stream()
                .anyMatch(site ->
                        byPosition.compare(site, findSite(shown, site.id()).orElse(site)) < 0);
    }

    /** The certificate of a merged site is no premise of a proof. It is checked again if its receiver loses the merge. */
    private void checkCertificates(CoordinatorProtocol protocol, String name) {
        for (RegisteredSite site : protocol.getSites()) {
            TrueCertificates owner = certificates.get(getExpectedLog(site.id()).getSiteId());
            certificates.computeIfAbsent(
                    site.id(), unused -> Objects.requireNonNull(owner).copy());
        }
        List<Coverage.MergedLog> mergedLogs = certificates.keySet().stream()
                .flatMap(siteId -> protocol.getCertificate(name, siteId).stream())
                .flatMap(certificate -> certificate.coverage().mergedLogs().stream())
                .toList();
        certificates.forEach((siteId, check) -> {
            boolean isMerged =
                    mergedLogs.stream().anyMatch(log -> getExpectedLog(siteId).hasLogId(log.logId()));
            check.check(
                    protocol.getCertificate(name, siteId)
                            .filter(unused -> !isMerged)
                            .orElse(Certificate.EMPTY),
                    protocol.getLocators(),
                    key -> protocol.getUntrackedBound(name, siteId, key));
            hasHadDormantKeys |= check.hasDormantKeys();
        });
    }

    void checkFreshSites(RankingStatus ranking, SimulatedRaftLog.Entry entry) {
        adoptedAtUs = ranking.adopted() ? Math.min(adoptedAtUs, entry.stampedAtUs()) : adoptedAtUs;
        for (Answer answer : Arrays.asList(ranking.answer(), ranking.reachableAnswer(), ranking.prefixAnswer())) {
            if (answer != null) {
                checkStaleFlags(answer, entry.stampedAtUs());
                answer.sites().forEach(site -> checkGap(answer, site));
                answer.sites().forEach(site -> checkBackfill(ranking, answer, site));
                answer.sites().forEach(site -> checkRetiredSite(ranking, answer, site));
                windowInvariants.checkAnswer(answer, Clock.toTrueEpochMs(entry.stampedAtUs()));
            }
        }
    }

    /** An event that was acknowledged after the creation's confirmation is counted, or in the gap. A rebuild can forget gaps. */
    private void checkGap(Answer answer, Answer.Site site) {
        ExpectedLog log = getExpectedLog(site.id());
        if (isRebuilt || site.generation() > 1 || log.hasReplacedDisk() || hasLackedLabels(site.id())) {
            return;
        }
        long endPosition = site.gapFirst() == LateAdoptions.NO_GAP ? site.first() : site.gapFirst();
        log.findEventBefore(endPosition, adoptedAtUs, site.windowStartMs()).ifPresent(event -> {
            throw new PromiseViolation(
                    "P4 gap: version=" + answer.version() + " omits " + event + " outside the gap of " + site);
        });
    }

    /** An event from the start of the backfill on is counted, or in the gap. A rebuild can forget the gap of a merged site. */
    private void checkBackfill(RankingStatus ranking, Answer answer, Answer.Site site) {
        if (ranking.backfill() != null
                && !hasLackedLabels(site.id())
                && !(site.mergedInto() != null && (isRebuilt || site.generation() > 1))) {
            getExpectedLog(site.id())
                    .findUnfilledEvent(site, Math.max(ranking.getCountedFromMs(), site.windowStartMs()), Long.MAX_VALUE)
                    .ifPresent(event -> {
                        throw new PromiseViolation("P4 backfill: version=" + answer.version() + " omits " + event
                                + " outside the gap of " + site);
                    });
        }
    }

    /** A retired site never reports again, so a backfill that has none of its events must state the gap. */
    private void checkRetiredSite(RankingStatus ranking, Answer answer, Answer.Site site) {
        ExpectedLog log = getExpectedLog(site.id());
        if (site.state() != Answer.SiteState.RETIRED) {
            log.recordActiveWatermark(site.watermark());
        } else if (ranking.backfill() != null
                && site.watermark() == 0
                && site.gapFirst() == LateAdoptions.NO_GAP
                && !isBlockedBeforeFirstReport(ranking, answer, site.id())
                && !ExpectedLog.isKeptLog(site.id())
                && !log.hasReplacedDisk()
                && !hasLackedLabels(site.id())) {
            long fromMs = answer.sites().stream()
                    .mapToLong(Answer.Site::windowStartMs)
                    .reduce(ranking.getCountedFromMs(), Math::max);
            log.findEventBeforeRetirement(fromMs).ifPresent(event -> {
                throw new PromiseViolation(
                        "P4 backfill: version=" + answer.version() + " omits " + event + " of the retired " + site);
            });
        }
    }

    /** A blocked answer keeps the watermarks of its last proof. The prefix has the site's later reports, which the next proof counts. */
    private static boolean isBlockedBeforeFirstReport(RankingStatus ranking, Answer answer, String siteId) {
        return answer.status() == Answer.Status.BLOCKED
                && Optional.ofNullable(ranking.prefixAnswer())
                        .flatMap(prefix -> findSite(prefix, siteId))
                        .filter(reported -> reported.watermark() > 0)
                        .isPresent();
    }

    /** Returns whether wrong clocks or a late adoption excuse a stale flag on {@code site}, which {@code answer} lists. */
    public boolean excusesStaleFlag(Answer answer, Answer.Site site) {
        return windowInvariants.excusesStaleFlag(answer, site);
    }

    /** P2: the brute-force top-k of the events that {@code answer} covers. It also checks its sites and its total. */
    private List<Oracle.KeyCount> computeRanking(Answer answer) {
        var counts = new long[keys.size()];
        for (Answer.Site site : answer.sites()) {
            // A rebuilt cluster lists a site in every ranking until it has learned its labels.
            boolean mayHaveUnknownLabels = isRebuilt && site.watermark() == 0 && site.stale() && site.generation() > 1;
            if (!mayHaveUnknownLabels && !getExpectedLog(site.id()).labels.wasEverSelected(definition)) {
                throw new PromiseViolation(
                        "P2: version=" + answer.version() + " lists " + site + ", which never had its labels");
            }
            getExpectedLog(site.id())
                    .addCounts(counts, definition, site.first(), site.watermark(), site.windowStartMs());
        }
        if (!Arrays.stream(counts)
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ZERO, BigInteger::add)
                .equals(answer.total())) {
            throw new PromiseViolation("P2: version=" + answer.version() + " has total=" + answer.total()
                    + ", expected " + Arrays.stream(counts).sum());
        }
        return IntStream.range(0, counts.length)
                .filter(keyId -> counts[keyId] > 0)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(keyId -> -counts[keyId])
                        .thenComparing(keyId -> keys.get(keyId).toByteArray(), Arrays::compareUnsigned))
                .limit(answer.k())
                .map(keyId -> new Oracle.KeyCount(keys.get(keyId).toString(), counts[keyId]))
                .toList();
    }

    /** Describes a batch of a site that was acknowledged before {@code timeUs} and that {@code answer} omits. */
    public Optional<String> findOmission(Optional<Answer> answer, String siteId, long timeUs) {
        long watermark = answer.flatMap(present -> findSite(present, siteId))
                .map(Answer.Site::watermark)
                .orElse(0L);
        ExpectedLog expectedLog = getExpectedLog(siteId);
        return expectedLog
                .findOmission(expectedLog.findBatch(watermark), timeUs)
                .map(batch -> "site=" + siteId + " at watermark=" + watermark + " omits positions " + batch.getFirst()
                        + ".." + batch.getWatermark());
    }

    /** Within a generation the covered positions only grow, on one branch of the expected log, and the window never goes back. */
    private void checkSameBranches(Answer older, Answer answer, long createdAtMs) {
        for (Answer.Site before : older.sites()) {
            // Every kept log is of a replaced disk, so that excuses counts only after a rebuild.
            boolean hasCounts = before.watermark() >= before.first()
                    && !(isRebuilt && getExpectedLog(before.id()).hasReplacedDisk());
            if (mayBeDropped(before.id())
                    && !hasCounts
                    && findSite(answer, before.id()).isEmpty()) {
                continue;
            }
            Answer.Site after = findSite(answer, before.id())
                    .orElseThrow(() -> new PromiseViolation("P4: version=" + answer.version() + " excludes " + before));
            // A group that is being saved at the adoption moves the start of a range that is still empty.
            // A backfill lowers it, and a restored disk can lack the last steps of that.
            ExpectedLog expectedLog = getExpectedLog(before.id());
            boolean isBackfilled = expectedLog.hasRetainedRecords()
                    && (after.first() < before.first()
                            ? needsBackfill(before, createdAtMs)
                            : expectedLog.hasReplacedDisk() && !dropsUnflaggedEvent(before, after));
            boolean isFirstChanged =
                    before.watermark() >= before.first() && after.first() != before.first() && !isBackfilled;
            if (after.generation() == before.generation()
                    && (isFirstChanged || after.windowStartMs() < before.windowStartMs())) {
                throw new PromiseViolation("P3: version=" + answer.version() + " has " + after
                        + ", which starts elsewhere than " + before);
            }
            if (after.generation() == before.generation()
                    && !expectedLog.includes(
                            expectedLog.findBatch(after.watermark()), expectedLog.findBatch(before.watermark()))) {
                throw new PromiseViolation(
                        "P3: version=" + answer.version() + " has " + after + ", which lacks events of " + before);
            }
        }
    }

    /**
     * Returns whether a batch before the positions of {@code site} can be in the backfill's interval, or follow the creation.
     * A batch that the first position divides counts too.
     */
    private boolean needsBackfill(Answer.Site site, long createdAtMs) {
        long priorTimeMs = getExpectedLog(site.id()).getMaxBatchTimeMsUpTo(site.first(), site.watermark());
        return priorTimeMs + BACKFILL_TOLERANCE_MS >= definition.computeBackfillStartMs(createdAtMs);
    }

    /** Returns true if {@code after} neither counts nor flags an event since the creation that {@code before} has counted. */
    private boolean dropsUnflaggedEvent(Answer.Site before, Answer.Site after) {
        long endPosition = after.gapFirst() == LateAdoptions.NO_GAP ? after.first() : after.gapFirst();
        ExpectedLog log = getExpectedLog(after.id());
        return !isRebuilt
                && endPosition > before.first()
                && log.findEventBefore(before.first(), adoptedAtUs, after.windowStartMs())
                        .isEmpty()
                && log.findEventBefore(endPosition, adoptedAtUs, after.windowStartMs())
                        .isPresent();
    }

    private void checkLostLogs(Answer answer) {
        for (Answer.Site site : answer.sites()) {
            if (site.state() == Answer.SiteState.LOG_LOST
                    && !getExpectedLog(site.id()).hasReplacedDisk()) {
                throw new PromiseViolation("P1: " + site + " has never had its disk replaced");
            }
        }
    }

    /** A site that reports again, and lacks events that an earlier answer has counted, says so. */
    private void checkLossFlags(Answer answer) {
        for (Answer.Site site : id == RankingCatalog.BUILT_IN_ID ? answer.sites() : List.<Answer.Site>of()) {
            ExpectedLog log = getExpectedLog(site.id());
            if (!site.stale()
                    && site.lostBeforeMs() == SiteEntry.NO_LOSS
                    && log.hasReplacedDisk()
                    && log.findLostBatch(site.watermark(), Long.MIN_VALUE, Long.MAX_VALUE)
                            .isPresent()) {
                throw new PromiseViolation(
                        "P1: version=" + answer.version() + " has no flag for the lost events of " + site);
            }
            log.recordPublication(site.watermark());
        }
    }

    private void checkStaleFlags(Answer answer, long stampedAtUs) {
        for (String siteId : expectedLogs.keySet()) {
            Optional<Answer.Site> site = findSite(answer, siteId);
            if (!site.map(Answer.Site::stale)
                    .orElse(answer.excludedSites().contains(siteId) || hasLackedLabels(siteId))) {
                findOmission(Optional.of(answer), siteId, stampedAtUs - AnswerChecker.FRESHNESS_BOUND_US)
                        .ifPresent(omission -> {
                            throw new PromiseViolation("P4: in version=" + answer.version() + ", " + omission
                                    + ", acknowledged over 2 s ago, without a stale flag: " + site);
                        });
            }
        }
    }

    private static Optional<Answer.Site> findSite(Answer answer, String siteId) {
        return answer.sites().stream().filter(site -> site.id().equals(siteId)).findFirst();
    }

    private ExpectedLog getExpectedLog(String siteId) {
        return ExpectedLog.find(expectedLogs, siteId);
    }
}
