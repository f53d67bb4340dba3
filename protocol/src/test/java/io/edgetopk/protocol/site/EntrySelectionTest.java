package io.edgetopk.protocol.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.MapCut;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.FixedPointRatio;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.Plan.Assignment;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntrySelectionTest {
    private static final long BYTE_BUDGET = 40_000;

    private final Map<Key, Long> counts = new HashMap<>();

    @Test
    void addsKeysUntilBudgetIsSpent() {
        addKeys(2000, 4000);
        EntrySelection selection = select(new Limits(0, Limits.MAX_CAPACITY, false));
        assertThat(selection.entries.addedKeys).hasSize(10);
        assertThat(selection.raisedBorder).isEqualTo(1);
        assertThat(selection.tieKey)
                .isEqualTo(selection.entries.addedKeys.get(9).key());
    }

    @Test
    void leavesBorderWhenAllKeysFit() {
        addKeys(2000, 10);
        EntrySelection selection = select(new Limits(0, 2000, false));
        assertThat(selection.entries.addedKeys).hasSize(2000);
        assertThat(selection.raisedBorder).isZero();
    }

    @Test
    void longKeyTakesMoreCapacity() {
        addKeys(5, 4000);
        assertThat(select(new Limits(0, 70, false)).entries.addedKeys).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"130, 10, true", "131, 100, false"})
    void onlyKeysJustAboveTheBorderAreDeferred(long count, int expectedKeyCount, boolean expectsDeferral) {
        addKeys(100, 96);
        counts.replaceAll((key, unused) -> count);
        long borderShare = FixedPointRatio.divide(100.5, 100.0 * count);

        EntrySelection selection = select(new Limits(borderShare, 2000, false), 1000);

        assertThat(selection.entries.addedKeys).hasSize(expectedKeyCount);
        assertThat(selection.hasDeferredKeys).isEqualTo(expectsDeferral);
        assertThat(selection.raisedBorder).isEqualTo(expectsDeferral ? count : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasedNameUnderALocatorStaysUntilTheNextCut(boolean sealsNewCut) {
        Key name = Key.of("/videos/channel-1/playlist.m3u8");
        Key locator = Locators.createForCluster(1).computeLocator(name);
        var plan = new Plan(
                true,
                new Limits(0, 10, false),
                List.of(name, Key.of("/without/a/locator"), locator),
                List.of(
                        new Assignment(-3, Rule.createNameRequest(SlackLevel.EXACT)),
                        new Assignment(-2, Rule.LOCAL),
                        new Assignment(-1, Rule.LOCAL)));
        addKeys(1, 10);

        SelectedEntries entries = select(plan, BYTE_BUDGET, sealsNewCut).entries;

        assertThat(entries.isStated(name)).isEqualTo(!sealsNewCut);
        assertThat(entries.isStated(Key.of("/without/a/locator"))).isFalse();
    }

    private void addKeys(int keyCount, int keyLength) {
        for (int index = 0; index < keyCount; index++) {
            counts.put(Key.of(String.format("%04d", index) + "x".repeat(keyLength - 4)), 1L);
        }
    }

    private EntrySelection select(Limits limits) {
        return select(limits, BYTE_BUDGET);
    }

    private EntrySelection select(Limits limits, long deferrableBytes) {
        return select(new Plan(true, limits, List.of(), List.of()), deferrableBytes, false);
    }

    private EntrySelection select(Plan plan, long deferrableBytes, boolean sealsNewCut) {
        MapCut cut = new MapCut(counts);
        Certificate draft = Certificate.EMPTY.adopt(plan).advanceTo(cut.getCoverage(), 0);
        var policy = new LocatorPolicy(1);
        policy.startReport(draft, sealsNewCut, Long.MAX_VALUE);
        return new EntrySelection(
                draft,
                DormantOffsets.EMPTY,
                cut,
                new LargeKeyFinder(),
                policy,
                new CertificateBuilder.KeyBudget(BYTE_BUDGET, deferrableBytes, BYTE_BUDGET),
                0);
    }
}
