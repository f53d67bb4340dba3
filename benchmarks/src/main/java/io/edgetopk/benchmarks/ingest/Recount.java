package io.edgetopk.benchmarks.ingest;

import io.edgetopk.workload.stream.RecordFields;
import io.edgetopk.workload.stream.SiteStream;
import io.edgetopk.workload.stream.Workload;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** The totals of parts of one site's stream. Single-use keys are far below rank k in every ranking, so they are left out. */
final class Recount {
    private static final int CHUNK_SIZE = 10_000;

    private final SiteStream stream;
    private final RecordFields fields;
    private final ExpectedRanking objects;
    private final ExpectedRanking bytes;
    private final ExpectedRanking errors;
    private final ExpectedRanking clients =
            new ExpectedRanking(RecordFields::formatClient, new long[RecordFields.CLIENT_COUNT]);
    private final int[] keyIds = new int[CHUNK_SIZE];

    Recount(Workload workload) {
        stream = workload.openStream(0);
        fields = workload.getRecordFields(0);
        objects = new ExpectedRanking(workload.getKeyFormat()::getKey, new long[workload.getKeyIdLimit()]);
        bytes = new ExpectedRanking(objects.keyNames(), new long[workload.getKeyIdLimit()]);
        errors = new ExpectedRanking(objects.keyNames(), new long[workload.getKeyIdLimit()]);
    }

    void addEvents(long startPosition, long endPosition) {
        for (long position = startPosition; position < endPosition; position++) {
            int index = (int) ((position - startPosition) % CHUNK_SIZE);
            if (index == 0) {
                stream.readKeyIds(position, keyIds, (int) Math.min(CHUNK_SIZE, endPosition - position));
            }
            int keyId = keyIds[index];
            clients.totals()[fields.getClient(position)]++;
            if (keyId != SiteStream.SINGLE_USE) {
                objects.totals()[keyId]++;
                bytes.totals()[keyId] += fields.getBytes(keyId, position);
                errors.totals()[keyId] += fields.getStatus(position) >= 500 ? 1 : 0;
            }
        }
    }

    ExpectedRanking getObjects() {
        return objects;
    }

    ExpectedRanking selectObjects(IntPredicate isSelected) {
        long[] totals = new long[objects.totals().length];
        Arrays.setAll(totals, keyId -> isSelected.test(keyId) ? objects.totals()[keyId] : 0);
        return new ExpectedRanking(objects.keyNames(), totals);
    }

    ExpectedRanking getBytes() {
        return bytes;
    }

    ExpectedRanking getErrors() {
        return errors;
    }

    ExpectedRanking getClients() {
        return clients;
    }
}
