package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Locators;
import java.util.List;

/** A certificate with the {@link KeyTable} id of each entry. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record IndexedCertificate(Certificate certificate, int[] keyIds) {
    static final IndexedCertificate EMPTY = new IndexedCertificate(Certificate.EMPTY, new int[0]);

    /** Returns {@code certificates} with the ids of a table of their own. */
    public static List<IndexedCertificate> indexAll(List<Certificate> certificates, Locators locators) {
        KeyTable keys = new KeyTable(locators);
        return certificates.stream()
                .map(certificate -> EMPTY.replaceWith(certificate, keys))
                .toList();
    }

    /** Moves this certificate's ids to {@code next}. A diff keeps the order of the keys, so only new ones are looked up. Those get the table's instances. */
    @SuppressWarnings("ReferenceEquality") // An equal key in another instance only costs a lookup.
    IndexedCertificate replaceWith(Certificate next, KeyTable keys) {
        EntryList oldEntries = certificate.getEntryList();
        EntryList newEntries = next.getEntryList();
        if (newEntries.sharesKeysWith(oldEntries)) {
            return new IndexedCertificate(next, keyIds);
        }
        int[] newIds = new int[newEntries.size()];
        int oldIndex = 0;
        for (int index = 0; index < newIds.length; index++) {
            while (oldIndex < keyIds.length && oldEntries.getKey(oldIndex) != newEntries.getKey(index)) {
                keys.releaseId(keyIds[oldIndex++]);
            }
            if (oldIndex < keyIds.length) {
                newIds[index] = keyIds[oldIndex++];
            } else {
                newIds[index] = keys.acquireId(newEntries.getKey(index));
                newEntries.shareKey(index, keys.getKey(newIds[index]));
            }
        }
        while (oldIndex < keyIds.length) {
            keys.releaseId(keyIds[oldIndex++]);
        }
        return new IndexedCertificate(next, newIds);
    }
}
