package io.edgetopk.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test in a new tab of each browser, and fails it on a script error. A class starts each browser once. */
@Tag("system")
@ParameterizedClass
@EnumSource(Browser.Engine.class)
abstract class BrowserTestBase {
    static final String KEYS = "#ranking td.key";

    private static final Map<Browser.Engine, Browser> BROWSERS = new EnumMap<>(Browser.Engine.class);

    @TempDir
    private static Path browserDirectory;

    @Parameter
    private Browser.Engine engine;

    Browser browser;
    BrowserTab tab;

    @BeforeEach
    void openTab() throws IOException {
        if (!BROWSERS.containsKey(engine)) {
            BROWSERS.put(engine, new Browser(engine, browserDirectory.resolve(engine.name())));
        }
        browser = BROWSERS.get(engine);
        tab = browser.openTab();
    }

    @AfterEach
    void closeTab() {
        tab.close();
        assertThat(browser.getScriptErrors()).isEmpty();
    }

    @AfterAll
    static void stopBrowsers() {
        BROWSERS.values().forEach(Browser::close);
        BROWSERS.clear();
    }
}
