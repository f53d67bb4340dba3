package io.edgetopk.cli.terminal;

import java.io.PrintWriter;
import java.util.List;

/** Prints one table a version, for pipes and log files. */
final class PlainDisplay implements RankingDisplay {
    private final PrintWriter out;
    private final int rowLimit;
    private List<String> notes = List.of();
    private boolean isDisconnected;

    PlainDisplay(PrintWriter out, int rowLimit) {
        this.out = out;
        this.rowLimit = rowLimit;
    }

    @Override
    public synchronized void showSections(List<Section> sections) {
        isDisconnected = false;
        notes.forEach(note -> out.println(TerminalText.escape(note)));
        out.println(String.join("\n", RankingText.formatTables(sections, rowLimit)) + "\n");
        out.flush();
    }

    @Override
    public synchronized void showNotes(List<String> notes) {
        this.notes = List.copyOf(notes);
    }

    @Override
    public synchronized void showConnectionError(String message) {
        if (!isDisconnected) {
            isDisconnected = true;
            out.println("DISCONNECTED  " + TerminalText.escape(message) + "\n");
            out.flush();
        }
    }

    @Override
    public void close() {}
}
