package io.edgetopk.site.ingest;

import io.edgetopk.client.format.AccessLogParser.KeyPart;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How to read the body of one {@code POST /v1/events}.
 *
 * @param accessLogKeyPart null if a line or the key field is the key itself
 * @param sourceFields null if records carry no source offsets
 */
record IngestOptions(
        Syntax syntax,
        String keyField,
        @Nullable KeyPart accessLogKeyPart,
        @Nullable SourceFields sourceFields) {

    private static final List<String> JSON_PARAMETERS =
            List.of("key_field", "source_field", "offset_field", "length_field");

    static final List<String> PARAMETER_NAMES =
            List.of("format", "key_part", "key_field", "source_field", "offset_field", "length_field");

    enum Syntax {
        LINES,
        JSON_LINES,
        JSON
    }

    /**
     * The fields that locate a record in its source.
     *
     * @param length null if every record has length 1, as when offsets are record numbers
     */
    record SourceFields(
            String source, String offset, @Nullable String length) {}

    /** Throws 400 or 415 for anything that could otherwise make the site count the wrong keys silently. */
    static IngestOptions fromRequest(Request request) {
        Syntax syntax = parseContentType(request.getHeader("Content-Type").orElse(""));
        for (String name : request.getQueryParameterNames()) {
            if (JSON_PARAMETERS.contains(name) && syntax == Syntax.LINES) {
                throw createError(name + " needs Content-Type application/json or application/x-ndjson");
            }
        }
        return new IngestOptions(
                syntax,
                request.getQueryParameter("key_field").orElse("key"),
                parseKeyPart(request),
                parseSourceFields(request));
    }

    private static Syntax parseContentType(String contentType) {
        int parametersStart = contentType.indexOf(';');
        String mediaType = parametersStart < 0 ? contentType : contentType.substring(0, parametersStart);
        return switch (mediaType.strip().toLowerCase(Locale.ROOT)) {
            case "", "text/plain", "application/x-www-form-urlencoded", "application/octet-stream" -> Syntax.LINES;
            case "application/x-ndjson", "application/ndjson", "application/jsonl" -> Syntax.JSON_LINES;
            case "application/json" -> Syntax.JSON;
            default ->
                throw new HttpException(
                        415,
                        "unsupported_media_type",
                        "Content-Type='" + contentType
                                + "' must be text/plain, application/x-ndjson or application/json");
        };
    }

    private static @Nullable KeyPart parseKeyPart(Request request) {
        String format = request.getQueryParameter("format").orElse("keys");
        Optional<String> keyPart = request.getQueryParameter("key_part");
        if (format.equalsIgnoreCase("combined") || format.equalsIgnoreCase("common")) {
            return switch (keyPart.orElse("target").toLowerCase(Locale.ROOT)) {
                case "target" -> KeyPart.TARGET;
                case "path" -> KeyPart.PATH;
                case "host-path", "host_path" -> KeyPart.HOST_PATH;
                default -> throw createError("key_part='" + keyPart.orElse("") + "' must be target, path or host-path");
            };
        } else if (!format.equalsIgnoreCase("keys")) {
            throw createError("format='" + format + "' must be keys or combined; Content-Type selects JSON");
        } else if (keyPart.isPresent()) {
            throw createError("key_part needs format=combined");
        }
        return null;
    }

    private static @Nullable SourceFields parseSourceFields(Request request) {
        String source = request.getQueryParameter("source_field").orElse(null);
        String offset = request.getQueryParameter("offset_field").orElse(null);
        String length = request.getQueryParameter("length_field").orElse(null);
        if (source != null && offset != null) {
            return new SourceFields(source, offset, length);
        } else if (source != null || offset != null || length != null) {
            throw createError("deduplication needs both source_field and offset_field");
        }
        return null;
    }

    private static HttpException createError(String message) {
        return new HttpException(400, "invalid_parameter", message);
    }
}
