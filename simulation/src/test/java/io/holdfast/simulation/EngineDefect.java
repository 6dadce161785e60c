package io.holdfast.simulation;

import io.holdfast.consensus.StateMachine;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineListener;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/**
 * A deterministic defect of all engines of a cluster: each throws when it has stored one particular report, which leaves its state
 * half changed. It is planted by reflection, so the product has no hook for it.
 */
final class EngineDefect {
    private final Set<List<Object>> triggers = new HashSet<>();
    private final Set<String> cancelClOrdIds = new HashSet<>();
    private final Set<Long> refusalExecIds = new HashSet<>();
    private Predicate<ReportDecoder> nextTriggerFilter = _ -> false;
    private long highestExecId;

    /** The next report of a request that passes {@code filter}, and that no replica has made before, becomes a trigger. */
    void armTrigger(Predicate<ReportDecoder> filter) {
        nextTriggerFilter = filter;
    }

    boolean isCancelTrigger(String clOrdId) {
        return cancelClOrdIds.contains(clOrdId);
    }

    int getTriggerCount() {
        return triggers.size();
    }

    /** Counts the distinct reports that refuse a quarantined request or its retry. */
    int getRefusalCount() {
        return refusalExecIds.size();
    }

    /** {@code replica} must not yet have loaded a state. A corrected build only observes the reports. */
    void plantDefect(StateMachine replica, boolean isCorrected) {
        try {
            Engine engine = (Engine) findField(replica, "engine").get(replica);
            Object lifecycle = findField(engine, "lifecycle").get(engine);
            Field listenerField = findField(lifecycle, "listener");
            Object listener = listenerField.get(lifecycle);
            listenerField.set(
                    lifecycle,
                    Proxy.newProxyInstance(
                            getClass().getClassLoader(),
                            new Class<?>[] {EngineListener.class},
                            (_, method, arguments) -> {
                                Object result;
                                try {
                                    result = method.invoke(listener, arguments);
                                } catch (InvocationTargetException e) {
                                    throw e.getCause();
                                }
                                if (method.getName().equals("onReportAppended")) {
                                    onReport(engine, (DirectBuffer) arguments[2], (int) arguments[3], isCorrected);
                                }
                                return result;
                            }));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the defect cannot be planted", e);
        }
    }

    private void onReport(Engine engine, DirectBuffer buffer, int offset, boolean isCorrected) {
        ReportDecoder report = new ReportDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        String clOrdId = report.clOrdId();
        List<Object> key = List.of(report.execId(), report.execType(), report.reason(), clOrdId);
        boolean isNew = report.execId() > highestExecId;
        highestExecId = Math.max(highestExecId, report.execId());
        if (report.reason() == Reason.QUARANTINED) {
            refusalExecIds.add(report.execId());
        } else if (isNew
                && engine.getRequestTracker().sampleProgress().isPresent()
                && isAvoidable(report)
                && nextTriggerFilter.test(report)) {
            nextTriggerFilter = _ -> false;
            triggers.add(key);
            if (report.requestType() == RequestType.CANCEL) {
                cancelClOrdIds.add(clOrdId);
            }
        }
        if (!isCorrected && triggers.contains(key)) {
            throw new IllegalStateException("planted defect: report " + key);
        }
    }

    /** A refusal makes the other reports too: the answer to a duplicate, the resend of a refusal, and the cancels that a lookup completes. */
    private static boolean isAvoidable(ReportDecoder report) {
        boolean isStatusOfDuplicate = report.execType() == 'I' && !Messages.isQuery(report.requestType());
        return (report.requestType() != RequestType.NONE || report.tradeId() > 0)
                && !isStatusOfDuplicate
                && report.reason() != Reason.DUPLICATE_CL_ORD_ID
                && report.reason() != Reason.RESENT_UNSEEN;
    }

    private static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
