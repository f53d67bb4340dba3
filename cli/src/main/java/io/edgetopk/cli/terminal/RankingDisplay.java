package io.edgetopk.cli.terminal;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Shows a changing ranking. Thread-safe. Nothing else may write to the terminal until it is closed. */
public interface RankingDisplay extends AutoCloseable {
    /**
     * Opens a full-screen view if standard input and output are a terminal. Otherwise each change is printed to
     * {@code out} as a table.
     *
     * @param plainRowLimit the number of keys in a printed table
     * @param quitListener is called on another thread when the user presses q or Ctrl-C in the full-screen view
     */
    static RankingDisplay open(PrintWriter out, int plainRowLimit, Runnable quitListener) throws IOException {
        Terminal terminal = TerminalBuilder.builder()
                .systemOutput(TerminalBuilder.SystemOutput.SysOut)
                .dumb(true)
                .encoding(StandardCharsets.UTF_8)
                .graphemeCluster(false)
                .nativeSignals(false)
                .build();
        if (terminal.getType().startsWith(Terminal.TYPE_DUMB)) {
            return new PlainDisplay(out, plainRowLimit);
        }
        return FullScreenDisplay.open(terminal, quitListener);
    }

    /** Shows one table for each section, with the status of the first, and removes the connection error. */
    void showSections(List<Section> sections);

    /** Replaces the lines of text above the table. */
    void showNotes(List<String> notes);

    /** Marks the ranking as outdated until the next answer. */
    void showConnectionError(String message);

    /** Restores the terminal. */
    @Override
    void close() throws IOException;
}
