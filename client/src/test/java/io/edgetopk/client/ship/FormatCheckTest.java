package io.edgetopk.client.ship;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rejected lines at the start of a run show a wrong format. */
class FormatCheckTest extends ShipTestBase {
    private static final String VALID_LINE = formatLine("cdn.example 192.0.2.1");
    private static final String HEALTH_CHECK = formatLine("10.0.0.5 10.0.0.9");

    @ParameterizedTest
    @ValueSource(strings = {"key_part=host-path", "key_field=host,path"})
    void requestsWhoseHostIsAnAddressStopNoRun(String keyQuery) throws IOException {
        configure("format=combined&" + keyQuery, false);
        for (int runCount = 1; runCount <= 2; runCount++) {
            log.append(HEALTH_CHECK.repeat(3) + VALID_LINE);
            assertFollowed("cdn.example/a\n".repeat(runCount));
            follower.close();
        }
    }

    @Test
    void requestsForAPublicAddressFromAPrivateOneStopNoRun() throws IOException {
        configure("format=combined&key_part=host-path", false);
        log.append(formatLine("203.0.113.5 10.0.0.2").repeat(3) + VALID_LINE);
        assertFollowed("cdn.example/a\n");
    }

    @Test
    void linesWithAnAmbiguousClientStopARunWhoseKeyIsTheClient() throws IOException {
        configure("format=combined&key_field=client", false);
        log.append(VALID_LINE + formatLine("203.0.113.5 198.51.100.7").repeat(3));
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("lines do not fit the format");
        assertCounted("");
    }

    @Test
    void linesWithoutAHostColumnStopTheRun() throws IOException {
        configure("format=combined&key_part=host-path", false);
        log.append(VALID_LINE + HEALTH_CHECK + formatLine("192.0.2.1").repeat(2));
        assertThatThrownBy(follower::pollUntilIdle).hasMessageContaining("lines do not fit the format");
        assertCounted("");
    }

    private static String formatLine(String addresses) {
        return addresses + " - - [08/Jan/2027:10:00:10 +0000] \"GET /a HTTP/1.1\" 200 5\n";
    }
}
