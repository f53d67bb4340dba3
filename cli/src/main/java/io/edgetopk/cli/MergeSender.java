package io.edgetopk.cli;

import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ApiException;
import io.edgetopk.site.MergeApi;
import io.edgetopk.site.storage.MergeStep;
import io.edgetopk.site.storage.RetiredDirectory;
import io.edgetopk.site.storage.disk.BackgroundTask;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Posts the steps of a merge in order. The next step is read and encoded while the site saves the previous one. */
final class MergeSender implements RetiredDirectory.Receiver {
    private final Executor thread = Executors.newSingleThreadExecutor(task -> {
        var daemon = new Thread(task, "merge-sender");
        daemon.setDaemon(true);
        return daemon;
    });

    private final AdminClient client;
    private final String siteId;
    private @Nullable BackgroundTask<MergeApi.StepResult> pendingStep;
    private SortedMap<String, String> labels = new TreeMap<>();

    MergeSender(AdminClient client, String siteId) {
        this.client = client;
        this.siteId = siteId;
    }

    @Override
    public boolean saveStep(MergeStep step) throws IOException {
        byte[] body = MergeApi.encodeStep(step);
        if (pendingStep != null) {
            pendingStep.getResult();
        }
        pendingStep = new BackgroundTask<>(() -> postStep(body));
        thread.execute(pendingStep);
        if (step.counts() != null) {
            return false;
        }
        MergeApi.StepResult result = pendingStep.getResult();
        labels = result.labels();
        return result.wasMerged();
    }

    /** Returns the receiving site's labels, once it has saved a step. */
    SortedMap<String, String> getLabels() {
        return labels;
    }

    private MergeApi.StepResult postStep(byte[] body) throws IOException {
        try {
            return client.postIdempotent(MergeApi.PATH, MergeApi.MEDIA_TYPE, body, MergeApi.StepResult.class);
        } catch (ApiException e) {
            throw e.getErrorCode().equals("invalid_body")
                    ? new IOException(
                            "site " + siteId + " may run another release than this command: upgrade it first", e)
                    : e;
        }
    }
}
