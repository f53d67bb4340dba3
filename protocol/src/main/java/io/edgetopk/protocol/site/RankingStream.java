package io.edgetopk.protocol.site;

/** What a site keeps of one ranking from session to session. */
final class RankingStream {
    final CertificateStream certificates;
    final CertificateJournal journal;

    /** True from the start of a task on the ranking's cut until its end, even if its session has ended meanwhile. */
    boolean isBusy;

    /** True once the ranking's data is deleted, after which a read of its cut may fail. */
    boolean isDeleted;

    RankingStream(long incarnationId, CertificateJournal journal, CertificateMemory memory) {
        this.journal = journal;
        certificates = new CertificateStream(incarnationId, memory);
    }
}
