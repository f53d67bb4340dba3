package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.codec.WireAccounting.Cause;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The encoding of plans, on links and in the replicated log.  */
public final class PlanCodec {
    /** The orders of the exponential Golomb codes: about the typical width of each value. */
    private static final int GAP_ORDER_ORDER = 2;

    private static final int PREDECESSOR_ORDER = 7;
    private static final int BORDER_SHARE_ORDER = 36;

    private PlanCodec() {}

    /** Encodes a plan for a site whose present rules are unknown. */
    public static Payload encode(Plan plan) {
        return encode(plan, Certificate.EMPTY);
    }

    /**
     * Encodes a plan for a site that has the rules of {@code base}. A rule that changes only in its level is stated by the position of
     * its entry among the watched ones. A site only appends to those, so its reports in flight move no position.
     */
    public static Payload encode(Plan plan, Certificate base) {
        BitWriter writer = new BitWriter();
        writer.writeBoolean(plan.urgent());
        Limits limits = plan.limits();
        writer.writeBoolean(limits != null);
        if (limits != null) {
            writeLimits(writer, limits);
        }
        List<Plan.Assignment> others = LevelChangeCodec.writeChanges(writer, plan.assignments(), base);
        writer.writeUnsigned(others.size());
        long previous = -1L - plan.newKeys().size();
        int gapOrder = others.isEmpty()
                ? 0
                : DiffCodec.getOrder((others.get(others.size() - 1).reference() - previous) / (2L * others.size()));
        if (!others.isEmpty()) {
            writer.writeUnsigned(gapOrder, GAP_ORDER_ORDER);
        }
        for (Plan.Assignment assignment : others) {
            writer.writeUnsigned(assignment.reference() - previous - 1, previous < -1 ? 0 : gapOrder);
            writeRule(writer, assignment.rule(), assignment.reference());
            previous = assignment.reference();
        }
        writer.accountBits(
                WireAccounting.getListener(), Cause.PLAN, plan.assignments().size());
        return new Payload(writer.toByteArray(), plan.newKeys());
    }

    /** Returns {@link Plan#urgent()}, which needs no certificate. */
    public static boolean isUrgent(Payload plan) {
        return new BitReader(plan.bytes()).readBoolean();
    }

    /** Returns {@link Plan#limits()}, which needs no certificate either. */
    public static Optional<Limits> readLimits(Payload plan) {
        BitReader reader = new BitReader(plan.bytes());
        reader.readBoolean();
        return reader.readBoolean() ? Optional.of(readLimits(reader)) : Optional.empty();
    }

    /** Returns {@code base} after it has adopted the encoded plans. */
    public static Certificate adopt(Certificate base, List<Payload> plans) {
        return startEditing(base, plans, RowPool.NONE).getDraft();
    }

    /** Like {@link #adopt}, with rows from {@code pool}. The result has one reference to its entries. */
    public static Certificate adoptInPool(Certificate base, List<Payload> plans, RowPool pool) {
        return startEditing(base, plans, pool).finish();
    }

    /** Like {@link #adopt}, for a caller that continues with the report. */
    static CertificateEditor startEditing(Certificate base, List<Payload> plans, RowPool pool) {
        CertificateEditor editor = new CertificateEditor(base, pool);
        for (Payload plan : plans) {
            editor.adopt(decode(plan, editor.getDraft()));
        }
        return editor;
    }

    /** Returns the plan for a site that has the rules of {@code base}. */
    static Plan decode(Payload plan, Certificate base) {
        BitReader reader = new BitReader(plan.bytes());
        boolean urgent = reader.readBoolean();
        Limits limits = reader.readBoolean() ? readLimits(reader) : null;
        List<Key> newKeys = plan.keys();
        List<Plan.Assignment> assignments = LevelChangeCodec.readChanges(reader, base);
        int otherCount = reader.readInt("assignment count");
        int gapOrder = otherCount == 0
                ? 0
                : (int) checkRange("gap order", reader.readUnsigned(GAP_ORDER_ORDER), 0, Integer.SIZE);
        int reference = -1 - newKeys.size();
        for (int remaining = otherCount; remaining > 0; remaining--) {
            long gap = reader.readUnsigned(reference < -1 ? 0 : gapOrder);
            reference = checkReference(reference + 1L + gap, newKeys.size());
            assignments.add(new Plan.Assignment(reference, readRule(reader, reference, newKeys.size())));
        }
        assignments.sort(Comparator.comparingInt(Plan.Assignment::reference));
        reader.checkEnd();
        return new Plan(urgent, limits, newKeys, assignments);
    }

    static void writeLimits(BitWriter writer, Limits limits) {
        writer.writeUnsigned(limits.borderShare(), BORDER_SHARE_ORDER);
        writer.writeUnsigned(limits.capacity());
        writer.writeBoolean(limits.holdCut());
        writer.writeUnsigned(limits.dormancyThreshold());
        writer.writeUnsigned(limits.expiryLevel());
        writer.writeUnsigned((long) Locators.MAX_BIT_COUNT - limits.locatorBits());
        writer.writeEnum(limits.locatorMode());
    }

    static Limits readLimits(BitReader reader) {
        return new Limits(
                checkRange("borderShare", reader.readUnsigned(BORDER_SHARE_ORDER), 0, FixedPointRatio.ONE),
                reader.readInt("capacity", 0, Limits.MAX_CAPACITY),
                reader.readBoolean(),
                reader.readInt("dormancyThreshold", 0, Limits.MAX_CAPACITY),
                reader.readInt("expiryLevel", 0, SlackLevel.MAX_STEP),
                Locators.MAX_BIT_COUNT - reader.readInt("unused locator bits", 0, Locators.MAX_BIT_COUNT - 1),
                reader.readEnum(LocatorMode.class));
    }

    static void writeRule(BitWriter writer, Rule rule, int reference) {
        writer.writeBits(rule.guard(), SlackLevel.BITS);
        if (rule.guard() == SlackLevel.LOCAL) {
            writer.writeBoolean(rule.isDormant());
            if (rule.isDormant()) {
                writer.writeBits(rule.slack(), SlackLevel.BITS);
            }
            return;
        }
        writer.writeBoolean(rule.predecessor() != Rule.NO_PREDECESSOR);
        if (rule.predecessor() != Rule.NO_PREDECESSOR) {
            writer.writeSigned((long) rule.predecessor() - reference, PREDECESSOR_ORDER);
            writer.writeBits(rule.slack(), SlackLevel.BITS);
        } else {
            writer.writeBoolean(rule.requestsNames());
        }
    }

    static Rule readRule(BitReader reader, int reference, int newKeyCount) {
        int guard = (int) checkRange("guard", reader.readBits(SlackLevel.BITS), 0, SlackLevel.LOCAL);
        if (guard == SlackLevel.LOCAL) {
            if (!reader.readBoolean()) {
                return Rule.LOCAL;
            }
            return new Rule(guard, Rule.NO_PREDECESSOR, readSlack(reader));
        } else if (!reader.readBoolean()) {
            return reader.readBoolean() ? Rule.createNameRequest(guard) : new Rule(guard, Rule.NO_PREDECESSOR, 0);
        }
        int predecessor = checkReference(reference + reader.readSigned(PREDECESSOR_ORDER), newKeyCount);
        return new Rule(guard, predecessor, readSlack(reader));
    }

    private static int readSlack(BitReader reader) {
        return (int) checkRange("slack", reader.readBits(SlackLevel.BITS), 0, SlackLevel.MAX);
    }

    private static int checkReference(long reference, int newKeyCount) {
        return (int) checkRange("key reference", reference, -newKeyCount, Integer.MAX_VALUE);
    }
}
