package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.certificate.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The offset of each dormant key of a certificate. Immutable, so that a site rewinds its offsets with its certificate.
 *
 * <p>An update adds a layer over the previous instance, and merges layers of similar size. So it copies each key a
 * logarithmic number of times, and recent instances share nearly all their memory.
 */
public final class DormantOffsets implements Cut.Offsets {
    public static final DormantOffsets EMPTY = new DormantOffsets(Map.of(), null, 0, 0, 0, Long.MAX_VALUE);

    /** A layer is merged with the one below it unless that is this many times larger. */
    private static final int LAYER_RATIO = 4;

    private final Map<Key, Long> layer;
    private final @Nullable DormantOffsets below;
    private final int keyCount;
    private final long capacityUnits;
    private final long sum;
    private final long floor;

    private DormantOffsets(
            Map<Key, Long> layer,
            @Nullable DormantOffsets below,
            int keyCount,
            long capacityUnits,
            long sum,
            long floor) {
        this.layer = layer;
        this.below = below;
        this.keyCount = keyCount;
        this.capacityUnits = capacityUnits;
        this.sum = sum;
        this.floor = floor;
    }

    @Override
    public long find(Key key) {
        Long offset = layer.get(key);
        return offset != null ? offset : below == null ? NONE : below.find(key);
    }

    @Override
    public int getKeyCount() {
        return keyCount;
    }

    /** Returns the sum of {@link Limits#getCapacityUnits} over the keys. */
    long getCapacityUnits() {
        return capacityUnits;
    }

    long getSum() {
        return sum;
    }

    @Override
    public long getFloor() {
        return floor;
    }

    @Override
    public List<KeyCount> toList() {
        List<KeyCount> offsets = below == null ? new ArrayList<>() : below.toList();
        offsets.removeIf(offset -> layer.containsKey(offset.key()));
        layer.forEach((key, offset) -> {
            if (offset != NONE) {
                offsets.add(new KeyCount(key, offset));
            }
        });
        return offsets;
    }

    /** Returns a copy without the keys of {@code reactivations}, which have offsets, and with those of {@code deactivations}. */
    public DormantOffsets update(List<KeyCount> reactivations, List<KeyCount> deactivations) {
        int newKeyCount = keyCount - reactivations.size() + deactivations.size();
        if (reactivations.isEmpty() && deactivations.isEmpty()) {
            return this;
        } else if (newKeyCount == 0) {
            return EMPTY;
        }
        Map<Key, Long> changes = new HashMap<>();
        long newUnits = capacityUnits;
        long newSum = sum;
        long newFloor = floor;
        for (KeyCount reactivation : reactivations) {
            changes.put(reactivation.key(), NONE);
            newUnits -= Limits.getCapacityUnits(reactivation.key());
            newSum -= reactivation.count();
        }
        for (KeyCount deactivation : deactivations) {
            changes.put(deactivation.key(), deactivation.count());
            newUnits += Limits.getCapacityUnits(deactivation.key());
            newSum += deactivation.count();
            newFloor = Math.min(newFloor, deactivation.count());
        }
        DormantOffsets base = this;
        for (; base != null && base.layer.size() < LAYER_RATIO * changes.size(); base = base.below) {
            base.layer.forEach(changes::putIfAbsent);
        }
        if (base == null) {
            changes.values().removeIf(offset -> offset == NONE);
        }
        return new DormantOffsets(changes, base, newKeyCount, newUnits, newSum, newFloor);
    }
}
