package io.edgetopk.coordinator;

import io.edgetopk.transport.http.HttpException;
import io.edgetopk.transport.http.Response;
import io.edgetopk.transport.http.Router;
import io.edgetopk.transport.http.Scope;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the class-path directory {@code dashboard/}. The files hold no data, so they need no token. */
final class Dashboard {
    private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9_-]+\\.([a-z]+)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    private final Map<String, Response> responses = new ConcurrentHashMap<>();

    void addRoutes(Router router) {
        router.addRoute("GET", "/", Scope.PUBLIC, request -> getFile("index.html"))
                .addRoute(
                        "GET", "/dashboard/{name}", Scope.PUBLIC, request -> getFile(request.getPathParameter("name")));
    }

    private Response getFile(String name) {
        return responses.computeIfAbsent(
                name,
                key -> loadFile(key)
                        .orElseThrow(
                                () -> new HttpException(404, "not_found", "the dashboard has no file name=" + key)));
    }

    private static Optional<Response> loadFile(String name) {
        Matcher matcher = FILE_NAME.matcher(name);
        return Optional.ofNullable(matcher.matches() ? CONTENT_TYPES.get(matcher.group(1)) : null)
                .flatMap(type -> Router.loadResource(Dashboard.class, "/dashboard/" + name, type));
    }
}
