package io.edgetopk.coordinator.http;

import io.edgetopk.protocol.Key;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Optional;

/** Reads typed query parameters, and throws 400 for an invalid one. */
public final class QueryParameters {
    private QueryParameters() {}

    public static boolean getFlag(Request request, String name) {
        String text = request.getQueryParameter(name).orElse("false");
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw createBadRequest(name + "='" + text + "' must be true or false");
        }
        return Boolean.parseBoolean(text);
    }

    /** Returns true for {@code sites=summary}, and false for {@code sites=all} or without the parameter. */
    public static boolean isSummaryRequested(Request request) {
        String text = request.getQueryParameter("sites").orElse("all");
        if (!text.equalsIgnoreCase("all") && !text.equalsIgnoreCase("summary")) {
            throw createBadRequest("sites='" + text + "' must be all or summary");
        }
        return text.equalsIgnoreCase("summary");
    }

    public static Optional<Instant> getTime(Request request, String name) {
        return request.getQueryParameter(name).map(text -> parseTime(name, text));
    }

    public static Instant parseTime(String name, String text) {
        try {
            // An offset's plus sign that was not percent-encoded arrives as a space.
            return Instant.ofEpochMilli(
                    OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw createBadRequest(name + "='" + text + "' must be an RFC 3339 time, such as 2027-01-08T10:00:00Z");
        }
    }

    public static Key getKey(Request request) {
        String text = request.getQueryParameter("key").orElseThrow(() -> createBadRequest("key is required"));
        try {
            return Key.of(text);
        } catch (IllegalArgumentException e) {
            throw createBadRequest("key is invalid: " + e.getMessage());
        }
    }

    public static HttpException createBadRequest(String message) {
        return new HttpException(400, "invalid_parameter", message);
    }
}
