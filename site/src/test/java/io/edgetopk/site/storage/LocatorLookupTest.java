package io.edgetopk.site.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.site.Cut;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LocatorLookupTest {
    private static final Locators NARROW = new Locators(1, 4);
    private static final List<Key> ALL_NARROW_LOCATORS =
            IntStream.range(0, 16).mapToObj(Key::ofLocator).toList();

    @Test
    void findsExactlyTheKeysOfTheCutInMemory() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        List<String> keys = StoreFixture.createKeys("key", 200);
        fixture.commitKeys(keys.subList(0, 100));
        Cut cut = fixture.store.sealCut();
        fixture.commitKeys(keys);

        assertThat(cut.findsLocators(NARROW)).isTrue();
        assertThat(cut.findByLocators(NARROW, ALL_NARROW_LOCATORS).keys()).hasSize(100);
        Cut.LocatedKeys located = fixture.store.sealCut().findByLocators(NARROW, List.of(Key.ofLocator(3)));
        assertThat(located.maxOmittedCount()).isZero();
        assertThat(located.keys())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 200)
                        .mapToObj(index -> new KeyCount(Key.of(keys.get(index)), index < 100 ? 2 : 1))
                        .filter(key -> NARROW.computeValue(key.key()) == 3)
                        .toList());
    }

    @Test
    void largeDictionaryIsIndexedInTheBackground() throws IOException {
        var fixture = new StoreFixture(StoreFixture.DEFAULT_SETTINGS);
        for (int batch = 0; batch < 6; batch++) {
            fixture.commitKeys(StoreFixture.createKeys("key" + batch + "-", 100_000));
        }
        Locators function = Locators.createForCluster(1);
        Key key = Key.of("key5-7");
        List<Key> locators = List.of(function.computeLocator(key));
        Cut cut = fixture.store.sealCut();

        assertThat(cut.findsLocators(function)).isFalse();
        assertThat(cut.findByLocators(function, locators).maxOmittedCount()).isPositive();
        fixture.finishTasks();
        assertThat(cut.findsLocators(function)).isTrue();
        assertThat(cut.findByLocators(function, locators))
                .isEqualTo(new Cut.LocatedKeys(List.of(new KeyCount(key, 1)), 0));
    }

    @Test
    void boundsTheKeysThatOnlyRunsHave() throws IOException {
        var fixture = new StoreFixture(StoreFixture.createSettings(16, 1 << 20, 1 << 20));
        List<String> keys = StoreFixture.createKeys("key", 200);
        for (int index = 0; index < keys.size(); index++) {
            fixture.commitKeys(Collections.nCopies(1 + index % 7, keys.get(index)));
            fixture.finishTasks();
        }
        fixture.commitKeys("key6");
        Cut cut = fixture.store.sealCut();
        Cut.LocatedKeys located = cut.findByLocators(NARROW, ALL_NARROW_LOCATORS);

        assertThat(cut.findsLocators(NARROW)).isFalse();
        assertThat(located.keys()).contains(new KeyCount(Key.of("key6"), 8)).hasSizeLessThan(100);
        assertThat(located.maxOmittedCount()).isGreaterThanOrEqualTo(7);
    }
}
