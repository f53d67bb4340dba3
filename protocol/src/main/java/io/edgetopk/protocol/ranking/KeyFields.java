package io.edgetopk.protocol.ranking;

import io.edgetopk.protocol.codec.BitReader;
import io.edgetopk.protocol.codec.BitWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * How a record's key is formed: the fields {@code names}, joined by {@code separator}.
 *
 * @param networks the fields that give the network of their address, by ascending index
 */
public record KeyFields(List<String> names, String separator, List<Network> networks) {
    /** A backslash before the first slash makes the numbers a part of the name. */
    private static final Pattern NETWORK_SYNTAX = Pattern.compile("(?s)(.+?)(\\\\)?(/(\\d{1,3})(?:/(\\d{1,3}))?)");

    private static final int DEFAULT_IPV6_BITS = 64;

    /** The field at {@code index} is reduced to this many leading bits. */
    public record Network(int index, int ipv4Bits, int ipv6Bits) {
        public Network {
            if (ipv4Bits > 32 || ipv6Bits > 128) {
                throw new IllegalArgumentException(
                        "key has a network of /" + ipv4Bits + "/" + ipv6Bits
                                + "; IPv4 has up to 32 bits and IPv6 up to 128, as in client/24/56. A field's own slash is written \\/");
            }
        }

        static void writeAll(BitWriter writer, List<Network> networks) {
            writer.writeList(networks, network -> {
                writer.writeUnsigned(network.index);
                writer.writeUnsigned(network.ipv4Bits);
                writer.writeUnsigned(network.ipv6Bits);
            });
        }

        static List<Network> readAll(BitReader reader) {
            return reader.readList(() ->
                    new Network(reader.readInt("key index"), reader.readInt("ipv4Bits"), reader.readInt("ipv6Bits")));
        }
    }

    public KeyFields {
        names = List.copyOf(names);
        networks = List.copyOf(networks);
        if (names.isEmpty() || names.size() > RecordProjection.MAX_LIST_SIZE) {
            throw new IllegalArgumentException(
                    "key has " + names.size() + " fields; it must have 1 to " + RecordProjection.MAX_LIST_SIZE);
        }
        for (Network network : networks) {
            if (network.index() >= names.size()) {
                throw new IllegalArgumentException("key has no field at index=" + network.index());
            }
        }
        names.forEach(name -> RecordProjection.checkFieldName("key", name));
        RecordProjection.checkText("separator", separator);
    }

    /** Each of {@code texts} is a field, or one with the bits of its network: {@code client/24}, or {@code client/24/56} for IPv6 too. */
    public static KeyFields parse(List<String> texts, String separator) {
        List<String> names = new ArrayList<>();
        List<Network> networks = new ArrayList<>();
        for (String text : texts) {
            Matcher matcher = NETWORK_SYNTAX.matcher(text);
            if (!matcher.matches()) {
                names.add(text);
            } else if (matcher.group(2) != null) {
                names.add(matcher.group(1) + matcher.group(3));
            } else {
                int ipv6Bits = matcher.group(5) == null ? DEFAULT_IPV6_BITS : Integer.parseInt(matcher.group(5));
                networks.add(new Network(names.size(), Integer.parseInt(matcher.group(4)), ipv6Bits));
                names.add(matcher.group(1));
            }
        }
        return new KeyFields(names, separator, networks);
    }

    /** Returns true if the key is the value of one field as it is. */
    public boolean isPlainField() {
        return names.size() == 1 && networks.isEmpty();
    }

    /** Returns what {@link #parse} takes. */
    public List<String> listTexts() {
        return IntStream.range(0, names.size()).mapToObj(this::formatField).toList();
    }

    private String formatField(int index) {
        String name = names.get(index);
        Optional<Network> network = networks.stream()
                .filter(candidate -> candidate.index() == index)
                .findAny();
        if (network.isPresent()) {
            return name + "/" + network.get().ipv4Bits()
                    + (network.get().ipv6Bits() == DEFAULT_IPV6_BITS
                            ? ""
                            : "/" + network.get().ipv6Bits());
        }
        Matcher matcher = NETWORK_SYNTAX.matcher(name);
        return matcher.matches() ? name.substring(0, matcher.start(3)) + "\\" + matcher.group(3) : name;
    }
}
