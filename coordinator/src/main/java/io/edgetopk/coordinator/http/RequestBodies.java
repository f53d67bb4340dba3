package io.edgetopk.coordinator.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.edgetopk.client.api.Json;
import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Request;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads JSON bodies, and throws 400 for an invalid one. */
public final class RequestBodies {
    private RequestBodies() {}

    /** A misspelled field is an error here: ignoring it could turn a rebuild into a new cluster. */
    public static <T> T parseBody(Request request, Class<T> type) {
        try {
            T body = Json.MAPPER
                    .readerFor(type)
                    .with(
                            DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                            DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(request.copyBody());
            if (body == null) {
                throw createBadRequest("the body must be a JSON object");
            }
            return body;
        } catch (JacksonException e) {
            throw createBadRequest("invalid JSON body: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw createBadRequest("invalid JSON body: " + e.getMessage());
        }
    }

    public static Map<String, Object> parseFields(Request request) {
        Map<String, Object> fields = new LinkedHashMap<>();
        Map<?, ?> body = parseBody(request, Map.class);
        body.forEach((field, value) -> fields.put(field.toString(), value));
        return fields;
    }

    public static HttpException createBadRequest(String message) {
        return new HttpException(400, "bad_request", message);
    }
}
