package io.edgetopk.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LocatorListCodecTest {
    @Property
    void keepsTheOrderOfAnyList(@ForAll List<Integer> values) {
        List<Key> locators = values.stream().map(Key::ofLocator).toList();
        assertThat(LocatorListCodec.readLocators(new BitReader(encode(locators)), locators.size()))
                .isEqualTo(locators);
    }

    @Example
    void aSortedSetSavesTheLogarithmOfItsSize() {
        List<Key> locators = new Random(1).ints(300).mapToObj(Key::ofLocator).toList();
        assertThat(encode(locators.stream().sorted().toList()).length / 300.0).isLessThan(3.2);
        assertThat(encode(locators).length / 300.0).isLessThan(4.3);
    }

    @Example
    void rejectsAValueOfMoreThan32Bits() {
        byte[] runOfOneWithLongQuotient = {(byte) 0x80, -1, -1, -1, -1, -1};
        assertThatThrownBy(() -> LocatorListCodec.readLocators(new BitReader(runOfOneWithLongQuotient), 1))
                .isInstanceOf(MalformedDataException.class);
    }

    private static byte[] encode(List<Key> locators) {
        BitWriter writer = new BitWriter();
        LocatorListCodec.writeLocators(writer, locators);
        return writer.toByteArray();
    }
}
