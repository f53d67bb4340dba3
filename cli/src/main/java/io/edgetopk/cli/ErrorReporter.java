package io.edgetopk.cli;

import java.net.ConnectException;
import java.net.UnknownHostException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Turns an exception into one line on stderr, such as {@code edgetopk site: error: ...}, and an exit code: 2 for a
 * {@link ParameterException}, 1 for any other. {@code --log-level debug} adds the stack trace.
 */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    private static final int MAX_CAUSE_COUNT = 8;

    @Override
    public int handleParseException(ParameterException exception, String[] args) {
        CommandLine command = exception.getCommandLine();
        List<String> suggestions =
                exception instanceof UnmatchedArgumentException unmatched ? unmatched.getSuggestions() : List.of();
        String hint = suggestions.isEmpty()
                ? "see '" + command.getCommandSpec().qualifiedName() + " --help'"
                : "did you mean " + suggestions.get(0) + "?";
        printError(command, exception.getMessage() + " (" + hint + ")");
        return ExitCode.USAGE;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, ParseResult parseResult) {
        LoggerFactory.getLogger(ErrorReporter.class).debug("Command failed", exception);
        printError(command, describeFailure(exception));
        return ExitCode.SOFTWARE;
    }

    /** Joins the messages of {@code failure} and its causes, omitting those that repeat an earlier one. */
    static String describeFailure(Throwable failure) {
        var text = new StringBuilder();
        Throwable current = failure;
        for (int depth = 0; current != null && depth < MAX_CAUSE_COUNT; depth++, current = current.getCause()) {
            String message = current.getMessage();
            String description = describeException(current);
            Throwable cause = current.getCause();
            boolean onlyWrapsCause = cause != null && cause.toString().equals(message);
            boolean addsNothing = !text.isEmpty() && (message == null || text.indexOf(description) >= 0);
            if (!onlyWrapsCause && !addsNothing) {
                text.append(text.isEmpty() ? "" : ": ").append(description);
            }
        }
        return text.toString();
    }

    /** Names the cause for the JDK exceptions whose message is only a path, a host name or absent. */
    private static String describeException(Throwable exception) {
        String message = exception.getMessage();
        if (exception instanceof NoSuchFileException) {
            return message + ": no such file or directory";
        } else if (exception instanceof AccessDeniedException) {
            return message + ": permission denied";
        } else if (exception instanceof FileAlreadyExistsException) {
            return message + ": file already exists";
        } else if (exception instanceof NotDirectoryException) {
            return message + ": not a directory";
        } else if (exception instanceof UnknownHostException) {
            return "unknown host " + message;
        } else if (exception instanceof CharacterCodingException) {
            return "not valid UTF-8";
        } else if (message == null) {
            return exception instanceof ConnectException ? "connection failed" : exception.toString();
        }
        return message;
    }

    private static void printError(CommandLine command, String message) {
        String line = message.strip().replaceAll("\\s*\\R\\s*", " ").replaceAll("\\p{Cc}", "?");
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": error: " + line);
        command.getErr().flush();
    }
}
