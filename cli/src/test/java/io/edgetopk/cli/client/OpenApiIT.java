package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.QueryClient;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.QuerySpec;
import java.io.File;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the responses of real servers against docs/openapi.yaml. A field that it does not describe is a failure. */
class OpenApiIT {
    private static final Map<String, String> NODE_IDS_BY_TAG =
            Map.of("coordinator", "c1", "site", "s1", "mirror", "s1.m1");
    private static final List<String> SCOPES = List.of("ingest", "read", "query", "admin");
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    private static Path directory;

    private static JsonNode document;
    private static TestCluster cluster;
    private static String queryId;

    private record Operation(String path, String method, JsonNode definition) {}

    @BeforeAll
    static void startClusterWithTokens() throws Exception {
        document = new YAMLMapper().readTree(new File(System.getProperty("edgetopk.home"), "docs/openapi.yaml"));
        forbidUnknownFields(document);
        cluster = new TestCluster(directory, 1, 1, 1);
        cluster.addEvents("s1", Map.of("/a", 1));
        List<URI> urls = List.of(cluster.getUrl("c1"));
        new AdminClient(urls, ClientOptions.createDefault())
                .put("/v1/admin/records", Map.of("fields", List.of("key", "client")), Admin.Result.class);
        cluster.addEvents("s1", Map.of("/a", 1));
        queryId = new QueryClient(urls, ClientOptions.createDefault())
                .runQuery(new QuerySpec(null, null, null, null, null, null, null, null, null))
                .id();
        var arguments = new ArrayList<String>();
        for (String scope : SCOPES) {
            arguments.add("--" + scope + "-token-file=" + Files.writeString(directory.resolve(scope), getToken(scope)));
        }
        for (String id : NODE_IDS_BY_TAG.values()) {
            cluster.killNode(id);
            cluster.restartNode(id, arguments.toArray(String[]::new));
        }
        for (String id : NODE_IDS_BY_TAG.values()) {
            awaitCondition()
                    .ignoreException(ConnectException.class)
                    .until(() -> call(findOperation("/readyz"), id, "", "", "") == 200);
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void servesEveryOperationOnItsNodesWithItsScopes() throws Exception {
        for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
            Operation operation = findOperation(path.getKey());
            for (Map.Entry<String, String> node : NODE_IDS_BY_TAG.entrySet()) {
                if (operation
                        .definition()
                        .get("tags")
                        .valueStream()
                        .anyMatch(tag -> tag.asText().equals(node.getKey()))) {
                    checkScopes(operation, node.getValue());
                }
            }
        }
    }

    @Test
    void acceptsTheExampleBodiesAndQueryValues() throws Exception {
        Operation ingest = findOperation("/v1/events");
        for (Map.Entry<String, JsonNode> body :
                ingest.definition().at("/requestBody/content").properties()) {
            JsonNode example = body.getValue().get("example");
            String text = example.isTextual() ? example.asText() : example.toString();
            assertThat(call(ingest, "s1", "ingest", "", text, "Content-Type", body.getKey()))
                    .isEqualTo(200);
        }
        String line = "h ::1 - - [07/Jan/2027:23:00:00 +0000] \"GET /a HTTP/1.1\" 200 1\ninvalid";
        JsonNode keyPart = ingest.definition()
                .get("parameters")
                .valueStream()
                .filter(parameter -> parameter.get("name").asText().equals("key_part"))
                .findAny()
                .orElseThrow();
        for (JsonNode part : keyPart.get("schema").get("enum")) {
            assertThat(call(ingest, "s1", "ingest", "?format=combined&key_part=" + part.asText(), line))
                    .isEqualTo(200);
        }
        String query = "?key_field=k&source_field=s&offset_field=o&length_field=n";
        String record = "{\"k\": \"/a\", \"s\": \"file\", \"o\": 0, \"n\": 9}\n";
        assertThat(call(ingest, "s1", "ingest", query, record + record, "Content-Type", "application/x-ndjson"))
                .isEqualTo(200);
    }

    @Test
    void describesTheRefusalsOfABatch() throws Exception {
        Operation ingest = findOperation("/v1/events");
        assertThat(call(ingest, "s1", "ingest", "?format=combined", "invalid")).isEqualTo(400);
        assertThat(call(ingest, "s1", "ingest", "", "a", "Producer-Id", "p", "Producer-Sequence", "2"))
                .isEqualTo(409);
        assertThat(call(ingest, "s1", "ingest", "", "a".repeat((32 << 20) + 1))).isEqualTo(413);
        assertThat(call(ingest, "s1", "ingest", "", "a", "Content-Type", "image/png"))
                .isEqualTo(415);
    }

    /** The administration commands do not apply to this cluster, or lack their body, so they change nothing. */
    private static void checkScopes(Operation operation, String nodeId) throws IOException, InterruptedException {
        JsonNode security = operation.definition().get("security");
        String scope =
                security.isEmpty() ? "" : security.get(0).fieldNames().next().replace("Token", "");
        boolean isCommand = scope.equals("admin") && !operation.method().equalsIgnoreCase("get");
        List<Integer> expected = isCommand ? List.of(400, 409) : List.of(200);
        String query = operation.path().matches(".*/(history|count)") ? "?key=/a" : "";
        String body = scope.equals("ingest") || scope.equals("query")
                ? operation
                        .definition()
                        .at("/requestBody/content/application~1json/example")
                        .toString()
                : "";
        String[] headers = scope.equals("ingest") ? new String[] {"Content-Type", "application/json"} : new String[0];
        // A coordinator can answer 503 on a busy machine.
        int status =
                awaitCondition().until(() -> call(operation, nodeId, scope, query, body, headers), code -> code != 503);
        assertThat(status).as("%s on %s", operation.path(), nodeId).isIn(expected);
        if (security.size() == 1) {
            assertThat(call(operation, nodeId, "", "", body)).isEqualTo(401);
            assertThat(call(operation, nodeId, scope.equals("read") ? "ingest" : "read", "", body))
                    .isEqualTo(403);
        }
    }

    /** Returns the status code, after checking the response against the document. */
    private static int call(
            Operation operation, String nodeId, String scope, String query, String body, String... headers)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(cluster.getUrl(nodeId)
                        + operation
                                .path()
                                .replace("queries/{id}", "queries/" + queryId)
                                .replace("tokens/{name}", "tokens/-invalid")
                                .replace("{id}/revoke", "-invalid/revoke")
                                .replace("{id}", operation.method().equals("get") ? "s1" : "unknown")
                                .replace("{name}", operation.method().equals("get") ? "default" : "INVALID")
                                .replace("{time}", "2027-01-08T18:00:00Z")
                        + query))
                .method(operation.method().toUpperCase(Locale.ROOT), HttpRequest.BodyPublishers.ofString(body));
        for (int i = 0; i < headers.length; i += 2) {
            request.header(headers[i], headers[i + 1]);
        }
        if (!scope.isEmpty()) {
            request.header("Authorization", "Bearer " + getToken(scope));
        }
        HttpResponse<Stream<String>> response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofLines());
        try (Stream<String> lines = response.body()) {
            JsonNode definition = operation.definition().at("/responses/" + response.statusCode());
            definition = definition.has("$ref")
                    ? document.at(definition.get("$ref").asText().substring(1))
                    : definition;
            String type =
                    response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
            JsonNode schema = definition.path("content").path(type).path("schema");
            assertThat(schema.isObject())
                    .as("%s has a response %d of type %s", operation.path(), response.statusCode(), type)
                    .isTrue();
            definition
                    .path("headers")
                    .fieldNames()
                    .forEachRemaining(name ->
                            assertThat(response.headers().firstValue(name)).isPresent());
            if (type.equals("application/json")) {
                validateJson(schema, lines.findFirst().orElseThrow());
            } else if (type.equals("text/event-stream")) {
                String event = lines.filter(line -> line.startsWith("data:"))
                        .findFirst()
                        .orElseThrow();
                validateJson(document.at("/components/schemas/TopK"), event.substring("data:".length()));
            }
        }
        return response.statusCode();
    }

    private static void validateJson(JsonNode schema, String json) throws IOException {
        ObjectNode root = schema.deepCopy();
        root.set("components", document.get("components"));
        assertThat(SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                        .getSchema(root)
                        .validate(Json.MAPPER.readTree(json)))
                .as(json)
                .isEmpty();
    }

    private static void forbidUnknownFields(JsonNode node) {
        if (node.has("properties")) {
            ((ObjectNode) node).put("additionalProperties", false);
        }
        node.forEach(OpenApiIT::forbidUnknownFields);
    }

    private static Operation findOperation(String path) {
        Map.Entry<String, JsonNode> method =
                document.get("paths").get(path).properties().iterator().next();
        return new Operation(path, method.getKey(), method.getValue());
    }

    private static String getToken(String scope) {
        return scope + "-token-of-the-test";
    }
}
