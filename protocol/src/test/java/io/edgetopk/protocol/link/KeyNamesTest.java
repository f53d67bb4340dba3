package io.edgetopk.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeyNamesTest {
    private final KeyNames site = new KeyNames(UnaryOperator.identity());
    private final KeyNames leader = new KeyNames(UnaryOperator.identity());
    private final Random random = new Random(1);
    private long nowMs;

    @Test
    void keyCrossesTheLinkOnceInEitherDirection() {
        List<Key> keys = createKeys(10);
        assertThat(transfer(site, leader, keys, Lane.ROUTINE)).isGreaterThan(150);
        assertThat(transfer(site, leader, keys, Lane.BULK)).isLessThan(20);
        assertThat(transfer(leader, site, keys, Lane.ROUTINE)).isLessThan(20);
    }

    @Test
    void locatorsKeepTheirPositionsAmongNames() {
        List<Key> names = createKeys(2);
        List<Key> keys = List.of(Key.ofLocator(-1), names.get(0), Key.ofLocator(7), Key.ofLocator(7), names.get(1));
        transfer(site, leader, keys, Lane.ROUTINE);
        assertThat(leader.deferBulkKeys(site.encodeKeys(keys, Lane.BULK, true, 0))
                        .get())
                .isEqualTo(keys);
        assertThat(transfer(leader, site, List.of(Key.ofLocator(7)), Lane.ROUTINE))
                .isLessThanOrEqualTo(5);
    }

    @Test
    void frameNamesARepeatedKeyOnce() {
        Key key = createKeys(1).get(0);
        assertThat(transfer(site, leader, List.of(key, key, key), Lane.ROUTINE)).isLessThan(key.getLength() + 10);
    }

    @Test
    void routineFrameDoesNotReferToABulkFrameThatItCanOvertake() {
        List<Key> keys = createKeys(3);
        byte[] bulk = site.encodeKeys(keys, Lane.BULK, true, 0);
        byte[] routine = site.encodeKeys(keys, Lane.ROUTINE, false, 0);
        assertThat(leader.decodeKeys(routine, Lane.ROUTINE)).isEqualTo(keys);
        assertThat(leader.decodeKeys(bulk, Lane.BULK)).isEqualTo(keys);
    }

    @Test
    void numberOutlivesAFloodInTheOtherDirection() {
        List<Key> keys = createKeys(1);
        transfer(site, leader, keys, Lane.BULK);
        byte[] delayed = leader.encodeKeys(keys, Lane.ROUTINE, true, nowMs);
        for (; nowMs < 9000; nowMs += 1000) {
            transfer(site, leader, createKeys(1000), Lane.BULK);
        }
        assertThat(site.decodeKeys(delayed, Lane.ROUTINE)).isEqualTo(keys);
    }

    @Test
    void deferredFramesAreDecodedInOrderAndTheirPeerIsNotSentANumberThatItHasDropped() {
        List<Key> oldKeys = createKeys(1);
        transfer(site, leader, oldKeys, Lane.BULK);
        List<Key> keys = createKeys(6000);
        List<Supplier<List<Key>>> deferred = new ArrayList<>();
        for (int index = 0; index < keys.size(); index += 2000) {
            nowMs += 10_000;
            deferred.add(
                    leader.deferBulkKeys(site.encodeKeys(keys.subList(index, index + 2000), Lane.BULK, false, nowMs)));
        }
        List<Key> repeatedKeys = keys.subList(5990, 6000);
        Supplier<List<Key>> last = leader.deferBulkKeys(site.encodeKeys(repeatedKeys, Lane.BULK, false, nowMs));

        assertThat(site.decodeKeys(leader.encodeKeys(oldKeys, Lane.ROUTINE, true, nowMs), Lane.ROUTINE))
                .isEqualTo(oldKeys);
        assertThat(last.get()).isEqualTo(repeatedKeys);
        assertThat(deferred.stream().flatMap(each -> each.get().stream())).containsExactlyElementsOf(keys);
    }

    @Test
    void deferredFrameKeepsTheKeysThatOtherTablesDropMeanwhile() {
        List<Key> keys = createKeys(2);
        transfer(site, leader, keys.subList(0, 1), Lane.ROUTINE);
        transfer(leader, site, keys.subList(1, 2), Lane.BULK);
        Supplier<List<Key>> deferred = leader.deferBulkKeys(site.encodeKeys(keys, Lane.BULK, true, nowMs));
        for (; nowMs < 40_000; nowMs += 10_000) {
            transfer(site, leader, createKeys(2000), Lane.ROUTINE);
            transfer(leader, site, createKeys(2000), Lane.BULK);
        }
        assertThat(deferred.get()).isEqualTo(keys);
    }

    @Test
    void forgottenNumberIsRejected() {
        List<Key> keys = createKeys(1);
        transfer(site, leader, keys, Lane.BULK);
        byte[] delayed = leader.encodeKeys(keys, Lane.ROUTINE, true, nowMs);
        for (; nowMs < 40_000; nowMs += 10_000) {
            transfer(site, leader, createKeys(2000), Lane.BULK);
        }
        assertThatThrownBy(() -> site.decodeKeys(delayed, Lane.ROUTINE)).isInstanceOf(MalformedDataException.class);
    }

    @Test
    void anySequenceOfOldNewAndLongKeysArrives() {
        List<Key> pool = new ArrayList<>(createKeys(6000));
        pool.addAll(List.of(Key.of("x".repeat(Key.MAX_LENGTH)), Key.of("y".repeat(300)), Key.of("z")));
        for (int frame = 0; frame < 1500; frame++, nowMs += 100) {
            List<Key> keys = Stream.generate(
                            () -> pool.get(pool.size() - 1 - random.nextInt(1 + random.nextInt(pool.size()))))
                    .limit(random.nextInt(random.nextBoolean() ? 4 : 200))
                    .toList();
            boolean isUplink = random.nextInt(4) > 0;
            transfer(
                    isUplink ? site : leader,
                    isUplink ? leader : site,
                    keys,
                    random.nextInt(4) > 0 ? Lane.BULK : Lane.ROUTINE);
        }
    }

    /** Returns the encoded length. */
    private int transfer(KeyNames sender, KeyNames receiver, List<Key> keys, Lane lane) {
        byte[] bytes = sender.encodeKeys(keys, lane, true, nowMs);
        assertThat(receiver.decodeKeys(bytes, lane)).isEqualTo(keys);
        return bytes.length;
    }

    private List<Key> createKeys(int keyCount) {
        return Stream.generate(() -> Key.of("/video/" + new UUID(random.nextLong(), random.nextLong())))
                .limit(keyCount)
                .toList();
    }
}
