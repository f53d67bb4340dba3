package io.edgetopk.protocol.site;

import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.certificate.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One ranking's consecutive certificates, up to the latest. It keeps each with the {@link ReportStep} that led to it, which is
 * far smaller. So {@link #shrink} can drop certificates from the middle, and {@link #rewindTo} derives them again.
 */
final class CertificateHistory {
    /** Covers the reports that an election or a TCP timeout can lose. After a longer gap the site sends all keys. */
    static final int LENGTH = 32;

    /** Certificates with a multiple of this as their sequence are dropped last, which bounds the steps of a rewind. */
    private static final int CHECKPOINT_INTERVAL = 16;

    /** An entry's row and the reference to its key. The keys themselves are shared between certificates. */
    static final int BYTES_PER_ENTRY = 44;

    /**
     * @param certificate never null in the first and the last element, and where {@code step} is null
     * @param stepBytes the heap of the step, and of the keys that it removes, which only earlier elements refer to
     */
    private record Element(
            @Nullable SiteCertificate certificate, @Nullable ReportStep step, long stepBytes) {}

    private final List<Element> elements = new ArrayList<>();
    private long sequence;
    private long heapBytes;

    long getSequence() {
        return sequence;
    }

    SiteCertificate getLatest() {
        return elements.isEmpty()
                ? SiteCertificate.EMPTY
                : requireNonNull(elements.get(elements.size() - 1).certificate());
    }

    /** Returns the heap that the history takes besides the latest certificate. {@link #shrink} can bring it to 0. */
    long getHeapBytes() {
        return heapBytes;
    }

    /** Leaves only {@code certificate}. */
    void restore(long restoredSequence, SiteCertificate certificate) {
        clear();
        sequence = restoredSequence;
        elements.add(new Element(certificate, null, 0));
    }

    void clear() {
        elements.clear();
        sequence = 0;
        heapBytes = 0;
    }

    /** {@code step} leads from the latest certificate to {@code certificate}, and is null if it is unknown. */
    void append(SiteCertificate certificate, @Nullable ReportStep step) {
        long removedUnits = getLatest().certificate().getCapacityUnits()
                + (step == null ? 0 : step.getKeyUnits())
                - certificate.certificate().getCapacityUnits();
        long stepBytes = (step == null ? 0 : step.getByteCount()) + Limits.BYTES_PER_UNIT * Math.max(0, removedUnits);
        elements.add(new Element(certificate, step, stepBytes));
        sequence++;
        while (elements.size() > LENGTH && elements.size() - findSecondCertificate() >= LENGTH) {
            removeOldest();
        }
        measureHeap();
    }

    /** Frees the certificate that is cheapest to do without. {@link #getHeapBytes} must be positive. */
    void shrink() {
        int index = 1;
        while (index < elements.size() - 1 && !isDerivable(index)) {
            index++;
        }
        if (index < elements.size() - 1) {
            Element element = elements.get(index);
            elements.set(index, new Element(null, element.step(), element.stepBytes()));
        } else {
            removeOldest();
        }
        measureHeap();
    }

    /** Drops the certificates after {@code baseSequence}, or all if that one is no longer kept. */
    void rewindTo(long baseSequence) {
        long size = elements.size() - Math.max(0, sequence - baseSequence);
        if (size <= 0) {
            clear();
            return;
        }
        elements.subList((int) size, elements.size()).clear();
        sequence = Math.min(sequence, baseSequence);
        int index = elements.size() - 1;
        while (elements.get(index).certificate() == null) {
            index--;
        }
        SiteCertificate certificate = requireNonNull(elements.get(index).certificate());
        for (Element later : elements.subList(index + 1, elements.size())) {
            certificate = requireNonNull(later.step()).applyTo(certificate);
        }
        Element last = elements.get(elements.size() - 1);
        elements.set(elements.size() - 1, new Element(certificate, last.step(), last.stepBytes()));
        measureHeap();
    }

    private boolean isDerivable(int index) {
        Element element = elements.get(index);
        long elementSequence = sequence - (elements.size() - 1 - index);
        return element.certificate() != null && element.step() != null && elementSequence % CHECKPOINT_INTERVAL != 0;
    }

    private void removeOldest() {
        elements.subList(0, findSecondCertificate()).clear();
        elements.set(0, new Element(elements.get(0).certificate(), null, 0));
    }

    private int findSecondCertificate() {
        int index = 1;
        while (elements.get(index).certificate() == null) {
            index++;
        }
        return index;
    }

    private void measureHeap() {
        heapBytes = 0;
        for (int index = 1; index < elements.size(); index++) {
            SiteCertificate previous = elements.get(index - 1).certificate();
            int entryCount =
                    previous == null ? 0 : previous.certificate().entries().size();
            heapBytes += elements.get(index).stepBytes() + (long) BYTES_PER_ENTRY * entryCount;
        }
    }
}
