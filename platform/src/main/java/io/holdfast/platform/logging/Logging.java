package io.holdfast.platform.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Sends the log to standard error through a bounded queue. A full queue drops events, so a stalled disk or pipe never
 * blocks an event loop. Logback finds this class as a service, which also saves parsing XML at start-up.
 */
public final class Logging extends ContextAwareBase implements Configurator {
    /** System property for the root level, INFO by default. */
    public static final String LEVEL_PROPERTY = "holdfast.log.level";

    private static final ScopedValue<Boolean> IS_MUTED = ScopedValue.newInstance();
    private static final int QUEUE_CAPACITY = 16_384;

    /** Control characters are replaced, so that text from a peer cannot forge a log line. */
    private static final String PATTERN =
            "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z', UTC} %-5level %logger{0}: %replace(%msg){'\\p{Cntrl}', '?'}%n";

    /**
     * Initializes SLF4J. A process calls it before it starts a thread, because a thread that asks for a logger during the
     * initialization gets a substitute, which may stay silent permanently.
     */
    public static void initializeLoggers() {
        LoggerFactory.getILoggerFactory();
    }

    /** Sets the root level, such as "WARN" or "OFF", unless {@link #LEVEL_PROPERTY} is set. */
    public static void setDefaultLevel(String level) {
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            applyLevel(context, level);
        }
    }

    /** Calls {@code action}, and drops the events that the calling thread logs until it returns. */
    public static <T> T callMuted(Supplier<T> action) {
        return ScopedValue.where(IS_MUTED, true).call(action::get);
    }

    /** Writes the queued events and ends logging. A process calls it last before it exits. */
    public static void flushAndStop() {
        if (LoggerFactory.getILoggerFactory() instanceof LoggerContext context) {
            context.stop();
        }
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        AsyncAppender queue = new AsyncAppender();
        queue.setContext(context);
        queue.setName("queue");
        queue.setQueueSize(QUEUE_CAPACITY);
        queue.setNeverBlock(true);
        queue.addFilter(new Filter<>() {
            @Override
            public FilterReply decide(ILoggingEvent event) {
                return IS_MUTED.orElse(false) ? FilterReply.DENY : FilterReply.NEUTRAL;
            }
        });
        queue.addAppender(createConsoleAppender(context));
        queue.start();
        context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queue);
        applyLevel(context, "INFO");
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static void applyLevel(LoggerContext context, String defaultLevel) {
        String level = System.getProperty(LEVEL_PROPERTY, defaultLevel);
        context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.toLevel(level, Level.INFO));
    }

    private static Appender<ILoggingEvent> createConsoleAppender(LoggerContext context) {
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(context);
        encoder.setPattern(PATTERN);
        encoder.start();
        ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
        console.setContext(context);
        console.setTarget("System.err");
        console.setEncoder(encoder);
        console.start();
        return console;
    }
}
