package io.edgetopk.protocol.certificate;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import io.edgetopk.protocol.codec.KeyListCodec;
import java.util.ArrayList;
import java.util.List;

/** The encoding of plans, on links and in the replicated log. */
public final class PlanCodec {
    private static final int GAP_ORDER = 1;
    private static final int PREDECESSOR_ORDER = 7;

    private PlanCodec() {}

    public static byte[] encode(Plan plan) {
        BitWriter writer = new BitWriter();
        writer.writeBoolean(plan.urgent());
        Limits limits = plan.limits();
        writer.writeBoolean(limits != null);
        if (limits != null) {
            writeLimits(writer, limits);
        }
        KeyListCodec.writeKeys(writer, plan.newKeys(), List.of());
        writer.writeUnsigned(plan.assignments().size());
        long previous = -1L - plan.newKeys().size();
        for (Plan.Assignment assignment : plan.assignments()) {
            writer.writeUnsigned(assignment.reference() - previous - 1, GAP_ORDER);
            writeRule(writer, assignment.rule(), assignment.reference());
            previous = assignment.reference();
        }
        return writer.toByteArray();
    }

    public static Plan decode(byte[] bytes) {
        BitReader reader = new BitReader(bytes);
        boolean urgent = reader.readBoolean();
        Limits limits = reader.readBoolean() ? readLimits(reader) : null;
        List<Key> newKeys = KeyListCodec.readKeys(reader, List.of());
        List<Plan.Assignment> assignments = new ArrayList<>();
        int reference = -1 - newKeys.size();
        for (int remaining = reader.readInt("assignment count"); remaining > 0; remaining--) {
            reference = checkReference(reference + 1L + reader.readUnsigned(GAP_ORDER), newKeys.size());
            assignments.add(new Plan.Assignment(reference, readRule(reader, reference, newKeys.size())));
        }
        reader.checkEnd();
        return new Plan(urgent, limits, newKeys, assignments);
    }

    static void writeLimits(BitWriter writer, Limits limits) {
        writer.writeUnsigned(limits.borderShare(), 36);
        writer.writeUnsigned(limits.capacity());
        writer.writeBoolean(limits.holdCut());
    }

    static Limits readLimits(BitReader reader) {
        return new Limits(
                checkRange("borderShare", reader.readUnsigned(36), 0, FixedPointRatio.ONE),
                reader.readInt("capacity", 0, Limits.MAX_CAPACITY),
                reader.readBoolean());
    }

    static void writeRule(BitWriter writer, Rule rule, int reference) {
        writer.writeBits(rule.guard(), SlackLevel.BITS);
        writer.writeBoolean(rule.predecessor() != Rule.NO_PREDECESSOR);
        if (rule.predecessor() != Rule.NO_PREDECESSOR) {
            writer.writeSigned((long) rule.predecessor() - reference, PREDECESSOR_ORDER);
            writer.writeBits(rule.slack(), SlackLevel.BITS);
        }
    }

    static Rule readRule(BitReader reader, int reference, int newKeyCount) {
        int guard = (int) reader.readBits(SlackLevel.BITS);
        if (!reader.readBoolean()) {
            return new Rule(guard, Rule.NO_PREDECESSOR, 0);
        }
        int predecessor = checkReference(reference + reader.readSigned(PREDECESSOR_ORDER), newKeyCount);
        return new Rule(
                guard, predecessor, (int) checkRange("slack", reader.readBits(SlackLevel.BITS), 0, SlackLevel.MAX));
    }

    private static int checkReference(long reference, int newKeyCount) {
        return (int) checkRange("key reference", reference, -newKeyCount, Integer.MAX_VALUE);
    }
}
