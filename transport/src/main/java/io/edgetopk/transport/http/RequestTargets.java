package io.edgetopk.transport.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Decodes the target of a request line. */
final class RequestTargets {
    private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^https?://[^/?]*/?", Pattern.CASE_INSENSITIVE);

    /** Netty gives each byte of the line as one character. curl sends a query's UTF-8 without percent-encoding. */
    private static final Pattern RAW_BYTE = Pattern.compile("[\\x80-\\xff]");

    private RequestTargets() {}

    /** Throws 400 unless {@code target} is UTF-8, raw or percent-encoded. */
    static QueryStringDecoder decodeTarget(String target) {
        String originForm = target.startsWith("/")
                ? target
                : SCHEME_AND_AUTHORITY.matcher(target).replaceFirst("/");
        String escaped = RAW_BYTE.matcher(originForm)
                .replaceAll(raw ->
                        "%" + HexFormat.of().toHexDigits((byte) raw.group().charAt(0)));
        try {
            // Netty would replace an invalid sequence with U+FFFD, which is another key.
            UTF_8.newDecoder().decode(ISO_8859_1.encode(QueryStringDecoder.decodeComponent(escaped, ISO_8859_1)));
        } catch (CharacterCodingException e) {
            throw new HttpException(400, "bad_request", "malformed request target: it is not UTF-8");
        } catch (IllegalArgumentException e) {
            throw new HttpException(400, "bad_request", "malformed request target: " + e.getMessage());
        }
        return QueryStringDecoder.builder().semicolonIsNormalChar(true).build(escaped);
    }
}
