package io.edgetopk.protocol.certificate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowPoolTest {
    private final RowPool pool = new RowPool();

    @Test
    void bufferIsReusedOnlyForASizeThatNearlyFillsIt() {
        long[] buffer = pool.takeBuffer(320);
        pool.recycleBuffer(buffer);

        assertThat(pool.takeBuffer(321)).isNotSameAs(buffer).hasSizeGreaterThanOrEqualTo(321 * Entry.WORD_COUNT);
        assertThat(pool.takeBuffer(200)).isNotSameAs(buffer);
        assertThat(pool.takeBuffer(290)).isSameAs(buffer);
        assertThat(pool.takeBuffer(290)).isNotSameAs(buffer);
    }

    @Test
    void trimDropsTheSizeThatIsNoLongerTaken() {
        long[] outgrown = pool.takeBuffer(16);
        long[] current = pool.takeBuffer(32);
        long[] spare = pool.takeBuffer(32);
        pool.recycleBuffer(current);
        pool.recycleBuffer(spare);
        pool.recycleBuffer(outgrown);
        assertThat(pool.takeBuffer(32)).isSameAs(spare);

        pool.trimTo(32);

        assertThat(pool.takeBuffer(16)).isNotSameAs(outgrown);
        assertThat(pool.takeBuffer(32)).isSameAs(current);
    }
}
