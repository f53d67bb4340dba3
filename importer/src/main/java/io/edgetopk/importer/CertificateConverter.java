package io.edgetopk.importer;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Backlog;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Entry;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts certificates. A result must allow every count that the old certificate allows, and should allow no other: a lost
 * site cannot send a tighter one. Both ends of a link convert their copies, so a stream continues across the upgrade.
 */
final class CertificateConverter {
    private static final int OLD_MIN_SILENT_AT_EXPIRY = 8;

    /** The certificates of all sites share their keys. */
    private final Map<io.edgetopk.importer.v4.Key, Key> keys = new HashMap<>();

    Key convertKey(io.edgetopk.importer.v4.Key old) {
        return keys.computeIfAbsent(old, key -> Key.copyOf(key.toByteArray(), 0, key.getLength()));
    }

    Certificate convertCertificate(io.edgetopk.importer.v4.certificate.Certificate old) {
        var limits = old.limits();
        var backlog = old.backlog();
        // Formats 1 and 2 round a border below 1 down, and later ones up.
        boolean isBorderRoundedDown = old.formatVersion() < 3 && old.getPlannedBorder() == 0;
        return new Certificate(
                convertCoverage(old.coverage()),
                old.progressPerTick(),
                old.expiredShare(),
                old.planEpoch(),
                new Limits(
                        isBorderRoundedDown ? 0 : limits.borderShare(),
                        limits.capacity(),
                        limits.holdCut(),
                        limits.dormancyThreshold(),
                        SlackLevel.EXACT),
                new Backlog(
                        backlog.raisedBorder(),
                        backlog.tieKey() == null ? null : convertKey(backlog.tieKey()),
                        backlog.dormantExcess(),
                        backlog.growing()),
                old.nextHandle(),
                old.entries().stream().map(entry -> convertEntry(old, entry)).toList(),
                old.digest());
    }

    DormantKeys convertDormantKeys(io.edgetopk.importer.v4.certificate.DormantKeys old) {
        var converted = DormantKeys.createForSites(List.copyOf(old.siteIndexes.keySet()));
        old.records.values().forEach(key -> converted.restoreKey(convertKey(key.key()), key.total(), key.holders()));
        old.siteOffsets.offsets.forEach((key, offsets) -> converted.restoreSiteOffsets(convertKey(key), offsets));
        return converted;
    }

    private Entry convertEntry(
            io.edgetopk.importer.v4.certificate.Certificate certificate,
            io.edgetopk.importer.v4.certificate.Entry old) {
        boolean isRounded = certificate.getAnchorError(old) > 0;
        Rule rule = convertRule(old, isRounded, certificate.expiredShare() > 0);
        return new Entry(
                old.handle(),
                convertKey(old.key()),
                old.anchorProgress(),
                old.anchorCount(),
                old.slope(),
                old.exactAllowance(),
                old.dispersion(),
                old.dispersionSampleCount(),
                old.expiryShare(),
                isRounded ? old.errorWidth() : 0,
                rule.guard(),
                rule.predecessor(),
                rule.slack());
    }

    private static Rule convertRule(
            io.edgetopk.importer.v4.certificate.Entry old, boolean isRounded, boolean isAtExpiry) {
        int guard = convertLevel(old.guard());
        // The slack of a key without a predecessor is 1 for a dormant one without headroom, in all formats.
        int slack = old.predecessor() == Rule.NO_PREDECESSOR && old.slack() == 1 ? 1 : convertLevel(old.slack());
        if (isRounded && (guard == SlackLevel.EXACT || guard == SlackLevel.LOCAL)) {
            // Those rules could be rounded up to format 4. Now only a step level keeps the error whatever the border
            // is.
            return new Rule(SlackLevel.MIN_STEP, old.predecessor(), guard == SlackLevel.LOCAL ? 0 : slack);
        } else if (isAtExpiry && old.guard() < OLD_MIN_SILENT_AT_EXPIRY) {
            guard = Math.min(guard, SlackLevel.MIN_SILENT_AT_EXPIRY - 1);
        }
        return new Rule(guard, old.predecessor(), slack);
    }

    /** The step levels are new, and lie between the exact one and the guards. */
    private static int convertLevel(int old) {
        return old == 0 ? SlackLevel.EXACT : old + SlackLevel.MAX_STEP;
    }

    private static Coverage convertCoverage(io.edgetopk.importer.v4.certificate.Coverage old) {
        return new Coverage(
                old.first(),
                old.watermark(),
                old.progress(),
                old.total(),
                old.weighted(),
                old.stopped(),
                old.windowStartMs(),
                old.windowEndMs(),
                old.mergedLogs().stream()
                        .map(log -> new Coverage.MergedLog(log.logId(), log.first(), log.watermark()))
                        .toList());
    }
}
