package io.holdfast.node.local;

import io.holdfast.control.CommandException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Sends signals with kill(2). The JDK has no STOP or CONT, and a shell would deliver them milliseconds late. */
public enum Signal {
    KILL(9, 9),
    TERM(15, 15),
    STOP(19, 17),
    CONT(18, 19);

    @SuppressWarnings("restricted")
    private static final MethodHandle KILL_FUNCTION = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));

    private final int number;

    Signal(int linuxNumber, int bsdNumber) {
        this.number = System.getProperty("os.name").equals("Linux") ? linuxNumber : bsdNumber;
    }

    /** Does nothing if {@code process} has exited. */
    public void sendTo(ProcessHandle process) {
        try {
            int _ = (int) KILL_FUNCTION.invokeExact((int) process.pid(), number);
        } catch (Throwable e) {
            throw new CommandException("cannot send SIG" + this + " to process " + process.pid() + ": " + e);
        }
    }
}
