package io.edgetopk.site.storage;

import io.edgetopk.protocol.site.Registration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What identifies a log's content: every start of the site, and the coordinator's latest verdict. */
final class History {
    /** One start of the site, with the watermark and the log position at which it began. */
    record Incarnation(long id, long watermark, long position) {
        static Incarnation readFrom(ByteReader input) {
            return new Incarnation(input.readLong(), input.readVarint(), input.readVarint());
        }

        void writeTo(ByteWriter output) {
            output.writeLong(id);
            output.writeVarint(watermark);
            output.writeVarint(position);
        }
    }

    private final List<Incarnation> incarnations = new ArrayList<>();
    private @Nullable Registration registration;

    void addIncarnation(Incarnation incarnation) {
        incarnations.add(incarnation);
    }

    /** Returns the id of the latest incarnation, or 0 if there is none. */
    long getIncarnationId() {
        return incarnations.isEmpty()
                ? 0
                : incarnations.get(incarnations.size() - 1).id();
    }

    /** Returns where an incarnation ended: the next incarnation or, for the latest, {@code logEnd}. */
    Optional<Incarnation> findEnd(long incarnationId, Incarnation logEnd) {
        for (int i = incarnations.size() - 1; i >= 0; i--) {
            if (incarnations.get(i).id() == incarnationId) {
                return Optional.of(i + 1 < incarnations.size() ? incarnations.get(i + 1) : logEnd);
            }
        }
        return Optional.empty();
    }

    Optional<Registration> getRegistration() {
        return Optional.ofNullable(registration);
    }

    static void writeRegistration(ByteWriter output, Registration registration) {
        output.writeLong(registration.clusterId());
        output.writeInt(registration.generation());
        output.writeVarint(registration.diverged() ? 1 : 0);
    }

    void readRegistration(ByteReader input) {
        registration = new Registration(input.readLong(), input.readInt(), input.readVarint() != 0);
    }

    void writeTo(ByteWriter output) {
        output.writeVarint(incarnations.size());
        incarnations.forEach(incarnation -> incarnation.writeTo(output));
        output.writeVarint(registration == null ? 0 : 1);
        if (registration != null) {
            writeRegistration(output, registration);
        }
    }

    void readFrom(ByteReader input) {
        for (int count = input.readVarintAsInt(); count > 0; count--) {
            addIncarnation(Incarnation.readFrom(input));
        }
        if (input.readVarint() != 0) {
            readRegistration(input);
        }
    }
}
