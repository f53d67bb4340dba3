package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.Message.CountReply;

/** The outcome of a {@link StoreTask}. */
public sealed interface TaskResult {
    /** A task that has no value. */
    record Completed(StoreTask task) implements TaskResult {}

    record CutSealed(StoreTask.SealCut task, Cut cut) implements TaskResult {}

    record CertificateBuilt(StoreTask.BuildCertificate task, CertificateBuilder.Result result) implements TaskResult {}

    record CountRead(StoreTask.ReadCount task, CountReply reply) implements TaskResult {}

    /** A read fails if its ranking was deleted meanwhile, or if a plan is invalid. */
    record ReadFailed(StoreTask.Read task, RuntimeException exception) implements TaskResult {}
}
