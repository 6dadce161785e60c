package io.holdfast.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import org.slf4j.LoggerFactory;

/**
 * Routes the nodes' log to the run on the calling thread. Each statement counts as a path that was reached, and an
 * error, such as a sequence violation or a checksum mismatch, fails the run.
 */
final class LogCapture extends UnsynchronizedAppenderBase<ILoggingEvent> {
    private static final ThreadLocal<RunReport> CURRENT_REPORT = new InheritableThreadLocal<>();

    static {
        Logger logger = (Logger) LoggerFactory.getLogger("io.holdfast");
        LogCapture appender = new LogCapture();
        appender.start();
        logger.addAppender(appender);
        logger.setAdditive(false);
        logger.setLevel(Level.INFO);
    }

    static void runWithReport(RunReport report, Runnable action) {
        CURRENT_REPORT.set(report);
        try {
            action.run();
        } finally {
            CURRENT_REPORT.remove();
        }
    }

    @Override
    protected void append(ILoggingEvent event) {
        RunReport report = CURRENT_REPORT.get();
        if (report == null) {
            return;
        }
        String source = event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
        report.onLogStatement(source, event.getMessage(), event.getArgumentArray());
        report.printTrace(() -> report.getNodeName() + " " + source + ": " + event.getFormattedMessage());
        if (event.getLevel().equals(Level.ERROR)) {
            report.addFailure("error in the log: " + source + ": " + event.getFormattedMessage());
        }
    }
}
