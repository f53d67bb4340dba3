package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.client.api.Json;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ListAssert;

/** One tab, operated with real pointer and keyboard input. Selectors are CSS selectors. */
final class BrowserTab implements AutoCloseable {
    static final String TAB = "\uE004";
    static final String ENTER = "\uE006";
    static final String ESCAPE = "\uE00C";
    static final String ARROW_UP = "\uE013";
    static final String ARROW_DOWN = "\uE015";

    private final BidiSession session;
    private final String context;

    BrowserTab(BidiSession session) {
        this.session = session;
        context = session.sendCommand("browsingContext.create", Map.of("type", "tab"))
                .get("context")
                .asText();
        setViewportWidth(1280);
    }

    void openPage(URI url) {
        sendCommand("browsingContext.navigate", Map.of("url", url.toString(), "wait", "complete"));
    }

    void reloadPage() {
        sendCommand("browsingContext.reload", Map.of("wait", "complete"));
    }

    void navigateBack() {
        evaluateScript("history.back()");
    }

    void setViewportWidth(int pixels) {
        sendCommand("browsingContext.setViewport", Map.of("viewport", Map.of("width", pixels, "height", 900)));
    }

    /** Returns the JSON value of a JavaScript {@code expression}. */
    JsonNode evaluateScript(String expression) {
        String script = "JSON.stringify((" + expression + ") ?? null)";
        JsonNode response = session.sendCommand(
                "script.evaluate",
                Map.of("expression", script, "target", Map.of("context", context), "awaitPromise", false));
        return BidiSession.parseJson(response.at("/result/value").asText());
    }

    /** Returns the value of {@code expression}, a property or a method call, on the first match of {@code selector}. */
    JsonNode evaluateOnElement(String selector, String expression) {
        return evaluateScript(createQuery(selector) + "[0]." + expression);
    }

    /** Returns the texts of the visible elements that match {@code selector}; for a form field, its value. */
    List<String> getTexts(String selector) {
        return evaluateScript(
                        createQuery(selector) + ".map((e) => e.matches('input, select') ? e.value : e.textContent)")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    void waitForTexts(String selector, Consumer<ListAssert<String>> assertion) {
        awaitCondition()
                .pollDelay(Duration.ZERO)
                .untilAsserted(
                        () -> assertion.accept(assertThat(getTexts(selector)).as(selector)));
    }

    void waitForTexts(String selector, String... expected) {
        waitForTexts(selector, texts -> texts.containsExactly(expected));
    }

    void waitForSubstrings(String selector, String... expected) {
        waitForTexts(selector, texts -> texts.singleElement().asString().contains(expected));
    }

    /** Moves the pointer to the left end of the element, where it stays. */
    void movePointer(String selector) {
        waitForTexts(selector, texts -> texts.isNotEmpty());
        evaluateOnElement(selector, "scrollIntoView({block: 'nearest'})");
        JsonNode box = evaluateOnElement(selector, "getBoundingClientRect()");
        int x = box.get("left").asInt() + Math.min(14, box.get("width").asInt() / 2);
        int y = box.get("top").asInt() + box.get("height").asInt() / 2;
        performActions("pointer", List.of(Map.of("type", "pointerMove", "x", x, "y", y)));
    }

    void clickAtPointer() {
        performActions(
                "pointer",
                List.of(Map.of("type", "pointerDown", "button", 0), Map.of("type", "pointerUp", "button", 0)));
    }

    void clickElement(String selector) {
        movePointer(selector);
        clickAtPointer();
    }

    /** Types into the focused element. */
    void pressKeys(String keys) {
        performActions(
                "key",
                keys.codePoints()
                        .mapToObj(Character::toString)
                        .flatMap(key -> Stream.of("keyDown", "keyUp").map(type -> Map.of("type", type, "value", key)))
                        .toList());
    }

    /** Focuses the element, and types into it. */
    void pressKeys(String selector, String keys) {
        waitForTexts(selector, texts -> texts.isNotEmpty());
        evaluateOnElement(selector, "focus()");
        pressKeys(keys);
    }

    @Override
    public void close() {
        sendCommand("browsingContext.close", Map.of());
    }

    private void performActions(String type, List<?> actions) {
        sendCommand(
                "input.performActions",
                Map.of("actions", List.of(Map.of("type", type, "id", type, "actions", actions))));
    }

    private void sendCommand(String method, Map<String, ?> parameters) {
        var withContext = new HashMap<String, Object>(parameters);
        withContext.put("context", context);
        session.sendCommand(method, withContext);
    }

    private static String createQuery(String selector) {
        return "[...document.querySelectorAll(" + Json.MAPPER.valueToTree(selector)
                + ")].filter((e) => e.checkVisibility())";
    }
}
