package io.edgetopk.client.api;

/**
 * The body of every error response.
 *
 * @param code a stable snake_case identifier
 * @param message the cause, for people
 */
public record ApiError(String code, String message) {}
