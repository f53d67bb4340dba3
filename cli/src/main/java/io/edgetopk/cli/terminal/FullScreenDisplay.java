package io.edgetopk.cli.terminal;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jline.terminal.Size;
import org.jline.terminal.Terminal;
import org.jline.utils.Display;
import org.jline.utils.InfoCmp.Capability;
import org.slf4j.LoggerFactory;

/** Draws a {@link RankingView} on the terminal's alternate screen, and passes key presses to it. */
final class FullScreenDisplay implements RankingDisplay {
    /** The view is also redrawn after this time without a key press, which applies a new window size. */
    private static final long KEY_TIMEOUT_MS = 200;

    private static final Size DEFAULT_SIZE = Size.of(80, 24);

    private final Terminal terminal;
    private final Display display;
    private final RankingView view = new RankingView();
    private boolean isClosed;

    private FullScreenDisplay(Terminal terminal) {
        this.terminal = terminal;
        this.display = new Display(terminal, true);
    }

    static FullScreenDisplay open(Terminal terminal, Runnable quitListener) {
        var screen = new FullScreenDisplay(terminal);
        Runtime.getRuntime().addShutdownHook(new Thread(screen::leaveAlternateScreen));
        terminal.enterRawMode();
        terminal.handle(Terminal.Signal.INT, signal -> quitListener.run());
        terminal.puts(Capability.enter_ca_mode);
        terminal.puts(Capability.cursor_invisible);
        screen.redraw();
        var keyThread = new Thread(() -> screen.readKeys(quitListener), "terminal-keys");
        keyThread.setDaemon(true);
        keyThread.start();
        return screen;
    }

    @Override
    public synchronized void showSections(List<Section> sections) {
        view.setSections(sections);
        redraw();
    }

    @Override
    public synchronized void showNotes(List<String> notes) {
        view.setNotes(notes);
        redraw();
    }

    @Override
    public synchronized void showConnectionError(String message) {
        view.setConnectionError(message);
        redraw();
    }

    @Override
    public void close() throws IOException {
        leaveAlternateScreen();
        boolean wasInterrupted = Thread.interrupted(); // Restoring the terminal's attributes can wait for a process.
        try {
            terminal.close();
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private synchronized void leaveAlternateScreen() {
        if (!isClosed) {
            isClosed = true;
            // The terminal library's own shutdown hook may have closed the terminal by now.
            System.out.print("\033[?25h\033[?1049l");
            System.out.flush();
        }
    }

    private void readKeys(Runnable quitListener) {
        try {
            while (!isClosed()) {
                int key = Keys.readKey(terminal.reader(), KEY_TIMEOUT_MS);
                if (key == Keys.END_OF_INPUT || !handleKey(key)) {
                    break;
                }
            }
        } catch (IOException | IllegalStateException e) {
            LoggerFactory.getLogger(FullScreenDisplay.class).debug("The terminal is closed", e);
        }
        if (!isClosed()) {
            quitListener.run();
        }
    }

    private synchronized boolean isClosed() {
        return isClosed;
    }

    private synchronized boolean handleKey(int key) {
        boolean shouldContinue = view.handleKey(key);
        redraw();
        return shouldContinue;
    }

    private synchronized void redraw() {
        if (isClosed) {
            return;
        }
        Size reported = terminal.getSize();
        Size size = reported.getColumns() > 1 && reported.getRows() > 0 ? reported : DEFAULT_SIZE;
        if (size.getColumns() != display.getColumns() || size.getRows() != display.getRows()) {
            display.clear();
            display.resize(size);
        }
        // A character in the last column would scroll some terminals.
        display.update(new ArrayList<>(view.render(size.getColumns() - 1, size.getRows())), 0);
    }
}
