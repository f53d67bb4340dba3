package io.edgetopk.benchmarks.wan;

import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.codec.WireAccounting.Cause;
import io.edgetopk.protocol.codec.WireAccounting.RoundCause;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/** Sums what the protocol encodes and sends by ranking and cause, for the {@link Totals} of a run. */
final class Attribution implements WireAccounting.Listener {
    /** The measures of a ranking. The first two are by {@link Cause}, and the third is by {@link RoundCause}. */
    enum Measure {
        BITS,
        ITEMS,
        ROUNDS,
        /** The sites that its rounds have asked. */
        ROUND_SITES,
        PLANS,
        PLAN_SITES;

        /** Returns the name of this counter in {@link Totals}. */
        String getName(String rankingName, String causeName) {
            return name() + " " + rankingName + " " + causeName;
        }
    }

    /** Stands for the rankings that no longer exist at the end of a run. */
    static final String DELETED = "(deleted)";

    /** What one ranking has added since the last {@link #drainTo}. */
    private static final class Account {
        final Map<Cause, long[]> bitsAndItems = new EnumMap<>(Cause.class);
        final Map<RoundCause, Integer> roundCounts = new EnumMap<>(RoundCause.class);
        final Map<Measure, Integer> counts = new EnumMap<>(Measure.class);
        RoundCause roundCause = RoundCause.BORDER;
    }

    private final Map<Integer, Account> accounts = new HashMap<>();
    private final PacketAttribution packets = new PacketAttribution();
    private Account selected = new Account();

    @Override
    public void selectRanking(int rankingId) {
        selected = getAccount(rankingId);
    }

    @Override
    public void addBits(Cause cause, long bitCount, int itemCount) {
        long[] sums = selected.bitsAndItems.computeIfAbsent(cause, unused -> new long[2]);
        sums[0] += bitCount;
        sums[1] += itemCount;
    }

    @Override
    public void setRoundCause(RoundCause cause) {
        selected.roundCause = cause;
    }

    @Override
    public void addPlans(int rankingId, boolean isUrgent, int siteCount) {
        if (siteCount > 0) {
            Account account = getAccount(rankingId);
            if (isUrgent) {
                account.roundCounts.merge(account.roundCause, 1, Integer::sum);
            } else {
                account.counts.merge(Measure.PLANS, 1, Integer::sum);
            }
            account.counts.merge(isUrgent ? Measure.ROUND_SITES : Measure.PLAN_SITES, siteCount, Integer::sum);
        }
    }

    @Override
    public void addPacket(String kind, byte[] frame, boolean isDatagram, int byteCount) {
        packets.addPacket(kind, frame, isDatagram, byteCount);
    }

    /** Moves the sums to {@code totals}, under the names that {@code rankingNames} has for the rankings' ids. */
    void drainTo(Totals totals, Map<Integer, String> rankingNames) {
        packets.copyTo(totals);
        accounts.forEach((id, account) -> {
            String name = rankingNames.getOrDefault(id, DELETED);
            account.bitsAndItems.forEach((cause, sums) -> {
                totals.add(Measure.BITS.getName(name, cause.name()), (double) sums[0]);
                totals.add(Measure.ITEMS.getName(name, cause.name()), (double) sums[1]);
            });
            account.roundCounts.forEach(
                    (cause, count) -> totals.add(Measure.ROUNDS.getName(name, cause.name()), count));
            account.counts.forEach((measure, count) -> totals.add(measure.getName(name, ""), count));
            account.bitsAndItems.clear();
            account.roundCounts.clear();
            account.counts.clear();
        });
    }

    private Account getAccount(int rankingId) {
        return accounts.computeIfAbsent(rankingId, unused -> new Account());
    }
}
