package io.edgetopk.site.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.protocol.ranking.KeyFields;
import io.edgetopk.records.ParsedRecord;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class KeyJoinerTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            client/24             ; 203.0.113.77            ; 203.0.113.0/24
            client/20             ; 255.10.255.1            ; 255.10.240.0/20
            client/32             ; 0.9.10.100              ; 0.9.10.100/32
            client/0              ; 203.0.113.77            ; 0.0.0.0/0
            client/24             ; ::ffff:203.0.113.77     ; 203.0.113.0/24
            client/24             ; 2001:DB8:0:12ff:1:2:3:4 ; 2001:db8:0:12ff::/64
            client/24/56          ; [2001:db8:0:12ff::4]    ; 2001:db8:0:1200::/56
            client/24/112         ; fe80::1:ffff%eth0       ; fe80::1:0/112
            client/24/128         ; ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff ; ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff/128
            client/24/0           ; ::1                     ; ::/0
            client/8,host,client  ; 10.1.2.3                ; 10.0.0.0/8 h 10.1.2.3
            client/8,client/16    ; 10.1.2.3                ; 10.0.0.0/8 10.1.0.0/16
            client/24,absent      ; 10.1.2.3                ;
            client/24             ; -                       ;
            client/24             ; example.com             ;
            client/24             ; 10.1.2.256              ;
            client/24             ; 10.1.2.3333             ;
            client/24             ; 10.1.2.3:80             ;
            """)
    void networkReplacesAnAddressAndAnyOtherTextGivesNoKey(String key, String client, String expected) {
        var record = new ParsedRecord(List.of("host", "client", "absent"));
        record.clear(/* isAsciiLine= */ false);
        record.setField(0, "h".getBytes(UTF_8), 0, 1);
        record.setField(1, ("1" + client + "1").getBytes(UTF_8), 1, 1 + client.length());
        var joiner = new KeyJoiner(KeyFields.parse(List.of(key.split(",", -1)), " "), record);
        var bytes = new byte[100];

        int length = joiner.prepareKey();

        boolean hasKey = length != KeyJoiner.NO_KEY && joiner.tryCopyKey(bytes, 1, length);
        assertThat(hasKey ? new String(bytes, 1, length, UTF_8) : null).isEqualTo(expected);
    }
}
