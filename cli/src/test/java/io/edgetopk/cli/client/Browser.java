package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.assertj.core.api.ListAssert;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** A headless Chromium. It and chromedriver are found on PATH. */
final class Browser implements AutoCloseable {
    private static final String VISIBLE_TEXTS_SCRIPT =
            "return [...document.querySelectorAll(arguments[0])].filter(e => e.checkVisibility()).map(e => e.textContent)";

    private final ChromeDriver driver;

    Browser(Path downloadDirectory) {
        var options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments("--disable-background-networking", "--disable-component-update", "--window-size=1440,960")
                .setExperimentalOption("prefs", Map.of("download.default_directory", downloadDirectory.toString()));
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .build(),
                options);
    }

    void openPage(URI url) {
        driver.get(url.toString());
    }

    void reloadPage() {
        driver.navigate().refresh();
    }

    void setViewportWidth(int pixels) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", pixels, "height", 844, "deviceScaleFactor", 1, "mobile", true));
    }

    WebElement findElement(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    /** Returns the texts of the visible elements that match {@code selector}. */
    List<String> getTexts(String selector) {
        return ((List<?>) driver.executeScript(VISIBLE_TEXTS_SCRIPT, selector))
                .stream().map(String::valueOf).toList();
    }

    void waitForTexts(String selector, Consumer<ListAssert<String>> assertion) {
        awaitCondition()
                .untilAsserted(
                        () -> assertion.accept(assertThat(getTexts(selector)).as(selector)));
    }

    /** Returns the uncaught exceptions and the violations of the content security policy so far. */
    List<String> getScriptErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> message.contains("Uncaught") || message.contains("Content Security Policy"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File findProgram(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(name + " is not on PATH"));
    }
}
