package io.edgetopk.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.LoggerFactory;

/**
 * Sends the log to stderr. Logback finds this class as a service, which saves each process the start-up time of an
 * XML parser. Libraries log warnings and errors only, unless the threshold is {@code DEBUG}.
 */
public final class Logging extends ContextAwareBase implements Configurator {
    /** Control characters are replaced, so that a key in a message cannot add a line or drive a terminal. */
    private static final String PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %replace(%msg){'\\p{Cc}','?'}%n";

    private static final String PRODUCT_LOGGER = "io.edgetopk";
    private static final String RAFT_LOGGER = "org.apache.ratis";

    enum Threshold {
        ERROR,
        WARN,
        INFO,
        DEBUG
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        var encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern(PATTERN);
        encoder.start();
        var appender = new ConsoleAppender<ILoggingEvent>();
        appender.setContext(context);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
        setLevels(context, Threshold.INFO);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    static void setThreshold(Threshold threshold) {
        setLevels((LoggerContext) LoggerFactory.getILoggerFactory(), threshold);
    }

    private static void setLevels(LoggerContext context, Threshold threshold) {
        Level libraryLevel = switch (threshold) {
            case ERROR -> Level.ERROR;
            case WARN, INFO -> Level.WARN;
            case DEBUG -> Level.INFO;
        };
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(libraryLevel);
        // Ratis warns of each failed attempt to reach a replica. The coordinator logs the outage once.
        context.getLogger(RAFT_LOGGER).setLevel(threshold == Threshold.DEBUG ? libraryLevel : Level.ERROR);
        context.getLogger(PRODUCT_LOGGER).setLevel(Level.toLevel(threshold.name()));
    }
}
