package io.edgetopk.transport.http;

import io.edgetopk.transport.Metrics;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Maps methods and paths to handlers. A path may hold {@code {name}} segments, and a GET route also answers HEAD. Add
 * all routes before the server starts. Handlers must be thread-safe and must not block: they run on an I/O thread, or on a worker thread if the body is large.
 */
public final class Router {
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src 'self' data:; connect-src http: https:; frame-ancestors 'none'";
    private static final Response PREFLIGHT_RESPONSE = Response.ofText(200, "")
            .withHeader("Access-Control-Allow-Headers", "Authorization")
            .withHeader("Access-Control-Max-Age", "600");
    private static final LimitRule REFUSE_LIMITED_TOKENS = (rankings, pathParameters) -> false;

    private final List<Route> routes = new ArrayList<>();
    private final Map<String, ErrorFormat> errorFormatsByPath = new HashMap<>();
    private Predicate<String> isOriginAllowed = origin -> false;
    private @Nullable TokenStore tokenStore;

    /** Returns a result that any thread may complete, and that must complete eventually. */
    @FunctionalInterface
    public interface Handler {
        CompletionStage<Response> handleRequest(Request request);
    }

    /** Gives an error the status and the body that a route's clients expect. */
    @FunctionalInterface
    public interface ErrorFormat {
        ErrorFormat DEFAULT = (error, requestContentType, queryParameters) -> error.toResponse();

        Response createResponse(
                HttpException error, String requestContentType, Map<String, List<String>> queryParameters);
    }

    /** Decides from a request's path parameters whether a token that is limited to {@code rankings} may use a route. */
    @FunctionalInterface
    public interface LimitRule {
        boolean admitsLimit(Set<String> rankings, Map<String, String> pathParameters);
    }

    /** {@code path} can have {@code {name}} segments. */
    public record RouteSummary(String method, String path, AccessScope scope) {}

    record Match(
            AccessScope scope,
            LimitRule limitRule,
            Handler handler,
            boolean readsBody,
            Map<String, String> pathParameters,
            ErrorFormat errorFormat) {
        boolean admitsLimit(Set<String> rankings) {
            return limitRule.admitsLimit(rankings, pathParameters);
        }

        /** Returns this route with a handler that takes no body. */
        Match replaceHandler(Handler newHandler) {
            return new Match(scope, limitRule, newHandler, false, pathParameters, errorFormat);
        }
    }

    private record Route(
            String method,
            String path,
            AccessScope scope,
            LimitRule limitRule,
            Handler handler,
            boolean readsBody,
            List<String> parameterNames) {}

    /** The body of a request is discarded as it arrives, unless {@code method} is POST or PUT. */
    public Router addAsyncRoute(String method, String path, AccessScope scope, Handler handler) {
        if (scope == AccessScope.ADMIN) {
            PauseDetector.PROCESS.start();
        }
        boolean readsBody = method.equals("POST") || method.equals("PUT");
        routes.add(new Route(method, path, scope, REFUSE_LIMITED_TOKENS, handler, readsBody, new ArrayList<>()));
        return this;
    }

    public Router addRoute(String method, String path, AccessScope scope, Function<Request, Response> handler) {
        return addAsyncRoute(method, path, scope, request -> CompletableFuture.completedFuture(handler.apply(request)));
    }

    /** Declares the query parameters of the route that was added last. A request with any other gets 400. */
    public Router acceptParameters(Collection<String> names) {
        routes.get(routes.size() - 1).parameterNames().addAll(names);
        return this;
    }

    /** Declares that the route that was added last takes no body. */
    public Router discardBody() {
        Route route = routes.remove(routes.size() - 1);
        routes.add(new Route(
                route.method(),
                route.path(),
                route.scope(),
                route.limitRule(),
                route.handler(),
                false,
                route.parameterNames()));
        return this;
    }

    /** Opens the route that was added last to the tokens that are limited to some rankings. Every other route answers them with 403. */
    public Router admitLimitedTokens(LimitRule rule) {
        Route route = routes.remove(routes.size() - 1);
        routes.add(new Route(
                route.method(),
                route.path(),
                route.scope(),
                rule,
                route.handler(),
                route.readsBody(),
                route.parameterNames()));
        return this;
    }

    /** Accepts the tokens of {@code store} too, on a server that has tokens of its own. */
    public Router acceptTokens(TokenStore store) {
        tokenStore = store;
        return this;
    }

    public List<RouteSummary> listRoutes() {
        return routes.stream()
                .map(route -> new RouteSummary(route.method(), route.path(), route.scope()))
                .toList();
    }

    @Nullable
    TokenStore getTokenStore() {
        return tokenStore;
    }

    /** Sets the format of the errors of the route that was added last. */
    public Router formatErrors(ErrorFormat format) {
        errorFormatsByPath.put(routes.get(routes.size() - 1).path(), format);
        return this;
    }

    /** Returns a class-path resource of {@code owner}, if it exists. Pages may not use inline scripts or styles. */
    public static Optional<Response> loadResource(Class<?> owner, String resourceName, String contentType) {
        try (InputStream input = owner.getResourceAsStream(resourceName)) {
            if (input == null) {
                return Optional.empty();
            }
            return Optional.of(Response.of(200, contentType, input.readAllBytes())
                    .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                    .withHeader("X-Content-Type-Options", "nosniff"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds {@code /healthz}, {@code /metrics}, and {@code /readyz}, which is 503 while there is a reason. */
    public Router addMonitoringRoutes(Metrics metrics, Supplier<Optional<String>> notReadyReason) {
        Response ok = Response.ofText(200, "ok\n");
        addRoute("GET", "/healthz", AccessScope.PUBLIC, request -> ok);
        addRoute(
                "GET",
                "/readyz",
                AccessScope.PUBLIC,
                request -> notReadyReason
                        .get()
                        .or(request::getMemoryRefusal)
                        .map(reason -> Response.ofError(503, "not_ready", reason))
                        .orElse(ok));
        return addRoute("GET", "/metrics", AccessScope.READ, request -> createScrapeResponse(metrics));
    }

    public static Response createScrapeResponse(Metrics metrics) {
        return Response.of(200, "text/plain; version=0.0.4; charset=utf-8", metrics.scrape());
    }

    /** Lets the pages of the origins that pass {@code isOriginAllowed} read the GET routes, with a token if needed. */
    public Router allowCrossOriginReads(Predicate<String> isOriginAllowed) {
        this.isOriginAllowed = isOriginAllowed;
        return this;
    }

    /** Adds the CORS headers for an allowed origin. A browser's preflight request is answered here. */
    Response applyCrossOriginPolicy(String method, @Nullable String origin, Response response) {
        boolean isPreflight = method.equals("OPTIONS");
        if (origin == null || !(isPreflight || method.equals("GET")) || !isOriginAllowed.test(origin)) {
            return response;
        }
        return (isPreflight ? PREFLIGHT_RESPONSE : response).withHeader("Access-Control-Allow-Origin", origin);
    }

    /** Returns the route, or one that answers 400, 404 or 405. */
    Match findRoute(String method, String path, Set<String> queryNames) {
        String routeMethod = method.equals("HEAD") ? "GET" : method;
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Map<String, String> parameters = matchPath(route.path(), path);
            if (parameters != null) {
                if (route.method().equals(routeMethod)) {
                    return new Match(
                            route.scope(),
                            route.limitRule(),
                            selectHandler(route, queryNames),
                            route.readsBody() && route.parameterNames().containsAll(queryNames),
                            parameters,
                            errorFormatsByPath.getOrDefault(route.path(), ErrorFormat.DEFAULT));
                }
                allowedMethods.add(route.method());
            }
        }
        String allowed = String.join(", ", allowedMethods);
        Response refusal = allowedMethods.isEmpty()
                ? Response.ofError(404, "not_found", "no resource at path=" + path)
                : Response.ofError(405, "method_not_allowed", "method=" + method + " is not allowed; use " + allowed)
                        .withHeader("Allow", allowed);
        return new Match(
                AccessScope.PUBLIC,
                REFUSE_LIMITED_TOKENS,
                request -> CompletableFuture.completedFuture(refusal),
                false,
                Map.of(),
                ErrorFormat.DEFAULT);
    }

    private static Handler selectHandler(Route route, Set<String> queryNames) {
        List<String> accepted = route.parameterNames();
        for (String name : queryNames) {
            if (!accepted.contains(name)) {
                String hint =
                        accepted.isEmpty() ? "this resource takes none" : "expected " + String.join(", ", accepted);
                var refusal =
                        new HttpException(400, "invalid_parameter", "unknown query parameter '" + name + "'; " + hint);
                return request -> CompletableFuture.failedFuture(refusal);
            }
        }
        return route.handler();
    }

    private static @Nullable Map<String, String> matchPath(String template, String path) {
        if (template.indexOf('{') < 0) {
            return template.equals(path) ? Map.of() : null;
        }
        String[] expected = template.split("/", -1);
        String[] actual = path.split("/", -1);
        if (expected.length != actual.length) {
            return null;
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < expected.length; index++) {
            if (expected[index].startsWith("{") && !actual[index].isEmpty()) {
                parameters.put(expected[index].substring(1, expected[index].length() - 1), actual[index]);
            } else if (!expected[index].equals(actual[index])) {
                return null;
            }
        }
        return parameters;
    }
}
