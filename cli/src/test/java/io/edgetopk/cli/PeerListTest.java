package io.edgetopk.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class PeerListTest {
    @Test
    void hostNameWithAnUnderscoreIsValidOnlyInAGroupOfOne() {
        assertThat(PeerList.parse(List.of("c1=edge_c1:7020"))).containsOnlyKeys("c1");
        assertThatThrownBy(() -> PeerList.parse(List.of("c1=edge_c1:7020", "c2=edge-c2:7020")))
                .hasMessageContaining("a host name of letters");
    }
}
