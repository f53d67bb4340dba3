package io.edgetopk.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.client.api.KeyTotal.Group;
import io.edgetopk.protocol.coordinator.SiteCount;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CountGroupsTest {
    @Test
    void mergeAcrossGroupsGivesBothARange() {
        List<SiteCount> sites = List.of(
                createCount("s1", "eu", 1010, null),
                createCount("s2", "asia", 20, null),
                createCount("s3", "asia", 0, "s1"),
                createCount("s4", "asia", 0, "s1"),
                createCount("s5", "us", 7, null),
                createCount("s6", "us", 0, "s5"));

        assertThat(CountApi.groupSites(sites, "region"))
                .containsExactly(
                        new Group("asia", 3, 20, 1030, null),
                        new Group("us", 2, 7, 7, BigInteger.valueOf(7)),
                        new Group("eu", 1, 0, 1010, null));
    }

    private static SiteCount createCount(String id, String region, long count, String mergedInto) {
        return new SiteCount(id, count, count, count, Map.of("region", region), count, false, mergedInto);
    }
}
