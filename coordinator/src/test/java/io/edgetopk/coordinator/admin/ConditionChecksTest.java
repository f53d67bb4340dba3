package io.edgetopk.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.edgetopk.protocol.ranking.Condition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionChecksTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "path$ =.mp4",
                "path$!=.mp4",
                "path$=*.mp4",
                "path$=.mp4,.ts",
                "path*=a or path$=b",
                "path$=.ts;path$=.mp4",
                "path=/a;path*=b",
                "path=/a.ts;path!$=.ts",
                "path^=/a/b;path!^=/a",
                "path$=.m3u8;path!*=m3u",
                "path~=a",
                "$status>=500",
                "not status=200",
                "path=*.mp4",
                "path^=/v/*",
                "status=5xx",
                "status=500,502",
                "status=500-599",
                "status in 5xx,404",
                "host=a.example,b.example",
                "host!=a.example|b.example",
                "host in a.example b.example",
                "host in a|b",
                "method=(GET|HEAD)",
                "path^=/a, /b",
                "client=203.0.113.0/24",
                "client!=2001:db8::/32",
                "host in a,b;host in c,d",
                "host in a,b;host=c",
                "host in a,b;host not in a,b,c",
                "status in 404,410;status>=500",
                "path=/a OR path=/b",
                "status=404;status=500",
                "status=404;status!=404",
                "status=404;status>=500",
                "status<404;status=404",
                "status>=500;status<500",
                "status<=400;status>=500",
                "status>5;status<=5",
                "path^=/a;path^=/b",
                "path^=/ab;path=/a"
            })
    void refusesConditionsThatCannotHold(String conditions) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> checkConditions(conditions))
                .withMessageStartingWith("where='");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Status Code=500",
                "cs(User-Agent)^=Moz",
                "@timestamp>1",
                "target=*",
                "accept=*/*",
                "query=a=1&b=2",
                "title=this or that",
                "query=",
                "path=/w_100,h_100/a.jpg",
                "user_agent=Mozilla/5.0 (KHTML, like Gecko)",
                "encoding in gzip\\, br,a\\|b",
                "city in New York,Paris",
                "host in a,b;host in b,c;host not in a",
                "client in 10.0.0.0/8;client=10.0.0.1;client not in 10.1.0.0/16",
                "status>=500;status<600",
                "status>=5;status<=5",
                "status=500;status>=500",
                "status!=404;status!=500",
                "status>1;status>2",
                "path^=/a;path^=/ab",
                "path=/ab;path^=/a",
                "path$=.mp4;path*=live;path^=/v;path!^=/v/a;path!$=a.mp4;path!*=old",
                "path$=.ts;path$=a.ts",
                "path=/a.ts;path$=.ts;path!*=b",
                "path*=a;path!^=a",
                "path!$=.ts;path!$=.mp4",
                "a=1;b=2"
            })
    void acceptsConditionsThatCanHold(String conditions) {
        assertThatNoException().isThrownBy(() -> checkConditions(conditions));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a in 10.0.0.0/33", "a in 10.0/8", "a not in b,300.0.0.0/8", "a in :::/8"})
    void refusesAnInvalidNetwork(String condition) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> checkConditions(condition))
                .withMessageStartingWith("where has the invalid network");
    }

    @ParameterizedTest
    @ValueSource(strings = {"status in 500;503", "host not in a.example;b.example"})
    void refusesAListWithSemicolons(String condition) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ConditionChecks.checkCanHold(List.of(Condition.parse(condition))))
                .withMessageContaining("for a list, write '" + condition.replace(';', ',') + "'");
    }

    private static void checkConditions(String text) {
        ConditionChecks.checkCanHold(
                Stream.of(text.split(";", -1)).map(Condition::parse).toList());
    }
}
