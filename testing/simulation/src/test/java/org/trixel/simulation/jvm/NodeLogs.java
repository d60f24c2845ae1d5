package org.trixel.simulation.jvm;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;
import org.trixel.model.error.TrixelException;
import org.trixel.simulation.world.Host;

/**
 * An SLF4J provider that prints the nodes' logs in the trace. An unforeseen exception fails the schedule, even if the
 * node only logs it.
 */
public final class NodeLogs extends LegacyAbstractLogger implements SLF4JServiceProvider {
    @Override
    protected void handleNormalizedLoggingCall(
            Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable cause) {
        Host host = Host.current();
        if (host.world().isVerbose()) {
            System.out.printf("            %s logs: %s%n", host, MessageFormatter.basicArrayFormat(pattern, arguments));
        }
        if (cause != null && !(cause instanceof TrixelException)) {
            host.world().fail(cause);
        }
    }

    @Override
    public boolean isTraceEnabled() {
        return true;
    }

    @Override
    public boolean isDebugEnabled() {
        return true;
    }

    @Override
    public boolean isInfoEnabled() {
        return true;
    }

    @Override
    public boolean isWarnEnabled() {
        return true;
    }

    @Override
    public boolean isErrorEnabled() {
        return true;
    }

    @Override
    protected String getFullyQualifiedCallerName() {
        return NodeLogs.class.getName();
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> this;
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}
}
