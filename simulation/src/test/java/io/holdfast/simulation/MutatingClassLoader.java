package io.holdfast.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Loads its own copy of the project's classes with some calls replaced, so that a planted bug needs no hook. */
final class MutatingClassLoader extends ClassLoader {
    /** Replaces each call of {@code calleeName} in {@code className}. The arguments are on the operand stack. */
    record Mutation(String className, String calleeName, Consumer<CodeBuilder> replacement) {}

    private final List<Mutation> mutations;

    MutatingClassLoader(List<Mutation> mutations) {
        super(MutatingClassLoader.class.getClassLoader());
        this.mutations = mutations;
    }

    /** Runs the mutated copy of {@code taskClass}, whose result must consist of JDK types. */
    <T> T runTask(Class<? extends Supplier<T>> taskClass) throws ReflectiveOperationException {
        @SuppressWarnings("unchecked") // The copy implements the same interface as taskClass.
        Supplier<T> task =
                (Supplier<T>) loadClass(taskClass.getName()).getConstructor().newInstance();
        return task.get();
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("io.holdfast.")) {
            return super.loadClass(name, resolve);
        }
        Class<?> loadedClass = findLoadedClass(name);
        if (loadedClass != null) {
            return loadedClass;
        }
        byte[] bytes = readClassFile(name);
        for (Mutation mutation : mutations) {
            bytes = mutation.className().equals(name) ? applyMutation(mutation, bytes) : bytes;
        }
        return defineClass(name, bytes, 0, bytes.length);
    }

    private byte[] readClassFile(String name) throws ClassNotFoundException {
        try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (input == null) {
                throw new ClassNotFoundException(name);
            }
            return input.readAllBytes();
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    /** A mutation that matches nothing throws an Error that no run catches, so it cannot pass for a finding. */
    private byte[] applyMutation(Mutation mutation, byte[] bytes) {
        AtomicLong replacedCount = new AtomicLong();
        ClassFile classFile = ClassFile.of(
                ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(getParent())));
        byte[] mutatedBytes = classFile.transformClass(
                classFile.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
                    if (element instanceof InvokeInstruction call
                            && mutation.calleeName().equals(getCalleeName(call))) {
                        replacedCount.incrementAndGet();
                        mutation.replacement().accept(code);
                    } else {
                        code.with(element);
                    }
                }));
        if (replacedCount.get() == 0) {
            throw new LinkageError(mutation.className() + " does not call " + mutation.calleeName());
        }
        return mutatedBytes;
    }

    private static String getCalleeName(InvokeInstruction call) {
        return call.owner().asSymbol().displayName() + "." + call.name().stringValue();
    }
}
