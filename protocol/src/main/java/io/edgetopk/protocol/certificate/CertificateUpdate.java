package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.KeyCount;
import java.util.List;

/**
 * The result of one diff.
 *
 * @param reactivatedKeys the dormant keys that got an entry, with their old offsets
 * @param deactivatedKeys the keys that became dormant, with their offsets
 */
public record CertificateUpdate(
        Certificate certificate, List<KeyCount> reactivatedKeys, List<KeyCount> deactivatedKeys) {}
