package io.edgetopk.protocol.datagram;

import io.edgetopk.protocol.datagram.Packet.Kind;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One end's encryption of datagrams, for the keys of one offer.
 *
 * <pre>
 * connection id: 16 bits | packet number: 8 | kind: 2 | acknowledgement: 7 | sequence: 7 | frame | tag: 96
 * </pre>
 *
 * <p>The cipher is AES-128-GCM with a random key for each direction and the packet number as the nonce. The header has
 * only the low bits of the three counters. The tag covers their full values, as with IPsec's extended sequence numbers,
 * so a datagram that is too old or too new for its bits to be expanded correctly is rejected like a forged one.
 */
public final class DatagramCodec {
    private static final int HEADER_BYTES = 5;
    private static final int TAG_BYTES = 12;

    public static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;
    public static final int CONNECTION_ID_COUNT = 1 << 16;

    /** The UDP payload that QUIC assumes of every path: IPv6's minimum MTU, less headers and room for a tunnel. */
    public static final int MAX_DATAGRAM_BYTES = 1200;

    static final int MAX_FRAME_BYTES = MAX_DATAGRAM_BYTES - OVERHEAD_BYTES;

    /** Half of what the sequence bits can express: the others are for frames that were already received. */
    static final int MAX_FRAMES_AHEAD = 64;

    private static final int KEY_BYTES = 16;
    static final int OFFER_BYTES = Short.BYTES + 2 * KEY_BYTES;

    private static final List<Kind> KINDS = List.of(Kind.DATA, Kind.REQUEST, Kind.RESPONSE, Kind.CLOSE);
    private static final int NONCE_BYTES = 12;
    private static final int FRAME_COUNTER_BITS = 7;
    static final int FRAME_COUNTER_MASK = (1 << FRAME_COUNTER_BITS) - 1;
    private static final int REPLAY_WINDOW = Integer.SIZE;

    private final short connectionId;
    private final SecretKeySpec sendKey;
    private final SecretKeySpec receiveKey;
    private final Cipher encryptor = createCipher();
    private final Cipher decryptor = createCipher();
    private long nextPacketNumber;
    private long highestReceived = -1;

    /** Bit i is set if packet {@code highestReceived - i} was accepted. */
    private int receivedBits;

    DatagramCodec(byte[] offer, boolean isCoordinator) {
        connectionId = ByteBuffer.wrap(offer).getShort();
        sendKey = new SecretKeySpec(offer, Short.BYTES + (isCoordinator ? 0 : KEY_BYTES), KEY_BYTES, "AES");
        receiveKey = new SecretKeySpec(offer, Short.BYTES + (isCoordinator ? KEY_BYTES : 0), KEY_BYTES, "AES");
    }

    static byte[] createOffer(int connectionId, RandomGenerator random) {
        byte[] offer = new byte[OFFER_BYTES];
        random.nextBytes(offer);
        return ByteBuffer.wrap(offer).putShort((short) connectionId).array();
    }

    /** Returns the unauthenticated connection id, or -1 if the length is not that of a datagram. */
    public static int readConnectionId(byte[] datagram) {
        return datagram.length < OVERHEAD_BYTES || datagram.length > MAX_DATAGRAM_BYTES
                ? -1
                : ByteBuffer.wrap(datagram).getChar();
    }

    long getHighestReceived() {
        return highestReceived;
    }

    byte[] encode(Packet packet) {
        long number = nextPacketNumber++;
        long fields = (long) KINDS.indexOf(packet.kind() == Kind.CONTINUED ? Kind.CLOSE : packet.kind())
                        << (2 * FRAME_COUNTER_BITS)
                | (packet.acknowledgement() & FRAME_COUNTER_MASK) << FRAME_COUNTER_BITS
                | (packet.sequence() & FRAME_COUNTER_MASK);
        byte[] datagram = ByteBuffer.allocate(OVERHEAD_BYTES + packet.payload().length)
                .putShort(connectionId)
                .put((byte) number)
                .putShort((short) fields)
                .array();
        try {
            encryptor.init(Cipher.ENCRYPT_MODE, sendKey, createParameters(number));
            encryptor.updateAAD(createAssociatedData(datagram, packet.acknowledgement(), packet.sequence()));
            encryptor.doFinal(packet.payload(), 0, packet.payload().length, datagram, HEADER_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt packet number=" + number, e);
        }
        return datagram;
    }

    /** Returns null, and changes nothing, unless {@code datagram} is authentic and was not accepted before. */
    @Nullable
    Packet decode(byte[] datagram, long sentFrameCount, long receivedFrameCount) {
        if (readConnectionId(datagram) < 0) {
            return null;
        }
        long number = expand(datagram[Short.BYTES], Byte.SIZE, highestReceived - REPLAY_WINDOW + 1);
        long age = highestReceived - number;
        if (age >= 0 && (receivedBits >>> age & 1) != 0) {
            return null;
        }
        int fields = ByteBuffer.wrap(datagram).getChar(Short.BYTES + 1);
        long acknowledgement =
                expand(fields >>> FRAME_COUNTER_BITS, FRAME_COUNTER_BITS, sentFrameCount - FRAME_COUNTER_MASK);
        long sequence = datagram.length == OVERHEAD_BYTES
                ? Packet.NO_FRAME
                : expand(fields, FRAME_COUNTER_BITS, receivedFrameCount - MAX_FRAMES_AHEAD);
        byte[] frame;
        try {
            decryptor.init(Cipher.DECRYPT_MODE, receiveKey, createParameters(number));
            decryptor.updateAAD(createAssociatedData(datagram, acknowledgement, sequence));
            frame = decryptor.doFinal(datagram, HEADER_BYTES, datagram.length - HEADER_BYTES);
        } catch (AEADBadTagException e) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt packet number=" + number, e);
        }
        if (age < 0) {
            receivedBits = -age < REPLAY_WINDOW ? receivedBits << -age : 0;
            highestReceived = number;
        }
        receivedBits |= 1 << (highestReceived - number);
        Kind kind = KINDS.get(fields >>> (2 * FRAME_COUNTER_BITS));
        return new Packet(
                kind == Kind.CLOSE && frame.length > 0 ? Kind.CONTINUED : kind, acknowledgement, sequence, frame);
    }

    /** Returns the first value from {@code minimum} on whose lowest {@code bitCount} bits are those of {@code bits}. */
    private static long expand(int bits, int bitCount, long minimum) {
        return minimum + ((bits - minimum) & ((1L << bitCount) - 1));
    }

    private static GCMParameterSpec createParameters(long packetNumber) {
        byte[] nonce = ByteBuffer.allocate(NONCE_BYTES)
                .putLong(NONCE_BYTES - Long.BYTES, packetNumber)
                .array();
        return new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce);
    }

    private static byte[] createAssociatedData(byte[] datagram, long acknowledgement, long sequence) {
        return ByteBuffer.allocate(HEADER_BYTES + 2 * Long.BYTES)
                .put(datagram, 0, HEADER_BYTES)
                .putLong(acknowledgement)
                .putLong(sequence)
                .array();
    }

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every Java platform must have AES/GCM/NoPadding", e);
        }
    }
}
