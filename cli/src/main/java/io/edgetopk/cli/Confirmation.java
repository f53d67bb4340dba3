package io.edgetopk.cli;

import java.io.Console;
import picocli.CommandLine.Option;

/** Asks the operator before a step that can lose data. */
final class Confirmation {
    @Option(names = "--yes", description = "Do not ask for confirmation.")
    private boolean isConfirmed;

    /** Returns if {@code --yes} was given or the operator types {@code expectedReply}, and throws otherwise. */
    @SuppressWarnings("SystemConsoleNull") // Where a JDK has a console without a terminal, the reply is still checked.
    void requireReply(String consequence, String expectedReply) {
        if (isConfirmed) {
            return;
        }
        Console console = System.console();
        if (console == null) {
            throw new IllegalStateException(consequence + " Add --yes to confirm.");
        }
        String reply = console.readLine("%s%nType %s to confirm: ", consequence, expectedReply);
        if (reply == null || !reply.strip().equals(expectedReply)) {
            throw new IllegalStateException("not confirmed; nothing was changed");
        }
    }
}
