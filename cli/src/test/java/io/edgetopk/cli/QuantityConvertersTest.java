package io.edgetopk.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class QuantityConvertersTest {
    @ParameterizedTest
    @CsvSource({"250ms,250", "30,30000", "1.5S,1500", "10 m,600000", "2h,7200000", "1d,86400000", "0,0"})
    void parsesDuration(String text, long expectedMs) {
        assertThat(new DurationConverter().convert(text).toMillis()).isEqualTo(expectedMs);
    }

    @ParameterizedTest
    @CsvSource({"4096,4096", "1KB,1000", "1k,1024", "512MiB,536870912", "1.5 gib,1610612736", "2GB,2000000000"})
    void parsesSize(String text, long expectedBytes) {
        assertThat(new SizeConverter().convert(text)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "5x", "m", "1e3", "99999999999999999999"})
    void refusesMalformedQuantityAndQuotesIt(String text) {
        assertThatThrownBy(() -> new DurationConverter().convert(text))
                .isInstanceOf(TypeConversionException.class)
                .hasMessageContaining("'" + text + "'");
        assertThatThrownBy(() -> new SizeConverter().convert(text))
                .isInstanceOf(TypeConversionException.class)
                .hasMessageContaining("'" + text + "'");
    }
}
