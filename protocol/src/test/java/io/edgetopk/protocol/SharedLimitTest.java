package io.edgetopk.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedLimitTest {
    @Test
    void largeUsersDivideWhatTheSmallOnesLeave() {
        var limit = new SharedLimit(1000);
        SharedLimit.Account small = limit.openAccount();
        SharedLimit.Account first = limit.openAccount();
        SharedLimit.Account second = limit.openAccount();
        small.setUsage(100);
        assertThat(first.getAllowance()).isEqualTo(900);

        first.setUsage(900);
        assertThat(second.getAllowance()).isEqualTo(450);
        second.setUsage(300);
        assertThat(first.getAllowance()).isEqualTo(600);

        first.close();
        first.setUsage(900);
        assertThat(second.getAllowance()).isEqualTo(900);
    }
}
