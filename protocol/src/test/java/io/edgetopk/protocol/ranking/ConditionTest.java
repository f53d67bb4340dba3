package io.edgetopk.protocol.ranking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            host in a , b            ; host       ; IN      ; a+b
            Cache Status NOT  IN MISS; Cache Status; NOT_IN ; MISS
            query in a=1,b=2         ; query      ; IN      ; a=1+b=2
            target in /a?b=1         ; target     ; IN      ; /a?b=1
            encoding in gzip\\, br  ; encoding   ; IN      ; gzip, br
            Time in ms>500           ; Time in ms ; GREATER ; 500
            title=made in a,b        ; title      ; EQUAL   ; made in a,b
            path$=.mp4               ; path       ; SUFFIX  ; .mp4
            path !$= .mp4            ; path       ; NOT_SUFFIX ; .mp4
            path*=a$=b               ; path       ; SUBSTRING ; a$=b
            path!*=made in a,b       ; path       ; NOT_SUBSTRING ; made in a,b
            path!^=/a                ; path       ; NOT_PREFIX ; /a
            price$ =5                ; price$     ; EQUAL   ; 5
            a$b=c                    ; a$b        ; EQUAL   ; c
            """)
    void tellsAListFromAComparison(String text, String field, Condition.Operator operator, String values) {
        Condition condition = Condition.parse(text);

        assertThat(condition.field()).isEqualTo(field);
        assertThat(condition.operator()).isEqualTo(operator);
        assertThat(String.join("+", condition.listValues())).isEqualTo(values);
        assertThat(Condition.parse(condition.toString())).isEqualTo(condition);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a in", "a in b,", "a in (b,c)", "a in 'b','c'", "a*=", "a!$=", "$=b"})
    void refusesAnInvalidListOrAnEmptyPart(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Condition.parse(text))
                .withMessageStartingWith("where");
    }
}
