package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.VerificationResult;
import java.util.Map;

/** The verifier's input and result for one set of sites, for comparison with a reference. It is valid until the next entry. */
public record Verification(
        Map<String, Certificate> certificates, DormantKeys dormantKeys, Locators locators, VerificationResult result) {}
