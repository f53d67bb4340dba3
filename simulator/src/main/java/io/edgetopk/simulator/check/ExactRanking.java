package io.edgetopk.simulator.check;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.coordinator.Answer;
import io.edgetopk.workload.check.EventSource;
import io.edgetopk.workload.check.LogId;
import io.edgetopk.workload.check.Oracle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The brute-force top-k of the events up to an answer's watermarks. */
final class ExactRanking {
    private final Map<String, Ledger> ledgers;
    private final Oracle oracle;

    ExactRanking(Map<String, Ledger> ledgers, List<Key> keys) {
        this.ledgers = ledgers;
        // The oracle's logs are the branches of the ledgers: a branch id is passed as the generation.
        this.oracle = new Oracle(
                new EventSource() {
                    @Override
                    public long getKnownEventCount(LogId log) {
                        return getLedger(log.siteId())
                                .getKeyIds(log.generation())
                                .size();
                    }

                    @Override
                    public void readKeyIds(LogId log, long position, int[] keyIds, int count) {
                        getLedger(log.siteId())
                                .getKeyIds(log.generation())
                                .getElements(Math.toIntExact(position), keyIds, 0, count);
                    }

                    @Override
                    public int getKeyIdLimit() {
                        return keys.size();
                    }

                    @Override
                    public String getKey(int keyId) {
                        return keys.get(keyId).toString();
                    }
                },
                1);
    }

    List<Oracle.KeyCount> computeRanking(Answer answer) {
        Map<LogId, Long> watermarks = new HashMap<>();
        for (Answer.Site site : answer.sites()) {
            int branchId = getLedger(site.id()).findBatch(site.watermark()).getBranchId();
            watermarks.put(new LogId(site.id(), branchId), site.watermark());
        }
        return oracle.computeRanking(watermarks, answer.k());
    }

    private Ledger getLedger(String siteId) {
        return Objects.requireNonNull(ledgers.get(siteId), siteId);
    }
}
