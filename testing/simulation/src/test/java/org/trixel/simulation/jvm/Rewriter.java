package org.trixel.simulation.jvm;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.trixel.simulation.clock.Clock;

/**
 * Rewrites bytecode, so that calls for the time, threads, locks and random numbers go to the simulation. Production
 * code therefore needs no hooks for any of them.
 */
final class Rewriter {
    private static final ClassDesc CLOCK = ClassDesc.of(Clock.class.getName());
    private static final ClassDesc MONITORS = ClassDesc.of(Monitors.class.getName());
    private static final ClassDesc SUBSTITUTES = ClassDesc.of(Substitutes.class.getName());
    private static final ClassDesc VIRTUAL_BUILDER = ClassDesc.of(Thread.Builder.OfVirtual.class.getName());
    private static final ClassDesc THREAD_LOCAL_RANDOM = ClassDesc.of(ThreadLocalRandom.class.getName());
    private static final ClassDesc RANDOM = ClassDesc.of(Random.class.getName());
    private static final MethodTypeDesc TAKES_OBJECT = MethodTypeDesc.of(CD_void, CD_Object);

    /** Each has a namesake in {@link Substitutes}. */
    static final Set<String> SUBSTITUTED = Set.of(
            "java/util/UUID.randomUUID",
            "java/lang/System.currentTimeMillis",
            "java/lang/System.nanoTime",
            "java/time/Instant.now",
            "java/util/concurrent/ForkJoinTask.fork",
            "java/lang/Runtime.availableProcessors",
            "java/lang/Runtime.maxMemory",
            "java/util/stream/IntStream.parallel",
            "java/nio/file/Files.getFileStore",
            "org/trixel/client/BulkIngest.bytesOfLane",
            "org/trixel/protocol/security/AccessToken.drawForUser",
            "org/trixel/catalog/state/commands/Installation.workOfEntry",
            "org/trixel/catalog/placement/TimelessPlacement.maxValuesOnEveryNode",
            "org/trixel/node/query/merge/HeavyPartners.margin",
            "org/trixel/node/query/plan/ScanTiles.heaviest",
            "org/trixel/job/group/Grouping.groupsPerChunk",
            "org/trixel/compute/ChunkMerge.bands",
            "org/trixel/node/query/coordinator/ResultPath.gainsFor",
            "org/trixel/node/query/coordinator/ResultPath.stripesPayAmong",
            "org/trixel/catalog/rebalance/RebalancePlanner.nextRound",
            "org/trixel/catalog/placement/TileMap.of");

    /** A miss there reads the disk, so the collector would decide when rot is noticed. Other caches stay soft. */
    static final String HEADER_CACHE = "org/trixel/node/data/PieceHeaderCache";

    private Rewriter() {}

    /** For the JDK's and libraries' classes. */
    static byte[] withVirtualTime(byte[] type) {
        return ClassFile.of()
                .transformClass(ClassFile.of().parse(type), ClassTransform.transformingMethodBodies(Rewriter::retime));
    }

    /** For ours. */
    static byte[] simulated(byte[] type) {
        ClassModel model = ClassFile.of().parse(type);
        return ClassFile.of().transformClass(model, (builder, element) -> {
            if (element instanceof MethodModel method) {
                builder.transformMethod(method, (out, part) -> rewrite(method, out, part));
            } else {
                builder.with(element);
            }
        });
    }

    private static void rewrite(MethodModel method, MethodBuilder out, MethodElement part) {
        boolean locks = method.flags().has(AccessFlag.SYNCHRONIZED);
        switch (part) {
            case AccessFlags flags -> out.withFlags(flags.flagsMask() & ~ClassFile.ACC_SYNCHRONIZED);
            case CodeModel body when locks -> out.withCode(code -> holdingMonitor(method, body, code));
            case CodeModel body when isOfHeaderCache(method) -> out.transformCode(body, Rewriter::holdStrongly);
            case CodeModel body -> out.transformCode(body, Rewriter::redirect);
            default -> out.with(part);
        }
    }

    private static boolean isOfHeaderCache(MethodModel method) {
        return method.parent().orElseThrow().thisClass().name().equalsString(HEADER_CACHE);
    }

    /** Leaves out {@code softValues()}. Its receiver stays on the stack, as its result would. */
    private static void holdStrongly(CodeBuilder code, CodeElement element) {
        if (!(element instanceof InvokeInstruction call && call.name().equalsString("softValues"))) {
            redirect(code, element);
        }
    }

    private static void holdingMonitor(MethodModel method, CodeModel body, CodeBuilder code) {
        monitor(method, code, "enter");
        Label start = code.newBoundLabel();
        body.forEach(element -> {
            if (element instanceof ReturnInstruction) {
                monitor(method, code, "exit");
            }
            redirect(code, element);
        });
        Label handler = code.newBoundLabel();
        monitor(method, code, "exit").athrow().exceptionCatchAll(start, handler, handler);
    }

    private static CodeBuilder monitor(MethodModel method, CodeBuilder code, String action) {
        CodeBuilder loaded = method.flags().has(AccessFlag.STATIC)
                ? code.ldc(method.parent().orElseThrow().thisClass())
                : code.aload(0);
        return loaded.invokestatic(MONITORS, action, TAKES_OBJECT);
    }

    private static void redirect(CodeBuilder code, CodeElement element) {
        switch (element) {
            case MonitorInstruction monitor ->
                code.invokestatic(MONITORS, monitor.opcode() == Opcode.MONITORENTER ? "enter" : "exit", TAKES_OBJECT);
            case InvokeInstruction call when SUBSTITUTED.contains(nameOf(call)) -> substitute(code, call);
            case InvokeDynamicInstruction lambda -> substituteReference(code, lambda);
            case InvokeInstruction call when call.owner().asSymbol().equals(THREAD_LOCAL_RANDOM) -> seed(code, call);
            case InvokeInstruction call
            when nameOf(call).matches("java/lang/Thread.*[oO]fPlatform.*") -> makeVirtual(code, call);
            default -> code.with(element);
        }
    }

    private static void substitute(CodeBuilder code, InvokeInstruction call) {
        MethodTypeDesc type = call.opcode() == Opcode.INVOKESTATIC
                ? call.typeSymbol()
                : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
        code.invokestatic(SUBSTITUTES, call.name().stringValue(), type);
    }

    /** A reference such as {@code System::nanoTime} is no call, only an argument of this instruction. */
    private static void substituteReference(CodeBuilder code, InvokeDynamicInstruction lambda) {
        ConstantDesc[] arguments = lambda.bootstrapArgs().stream()
                .map(argument ->
                        argument instanceof DirectMethodHandleDesc method && SUBSTITUTED.contains(nameOf(method))
                                ? MethodHandleDesc.ofMethod(
                                        Kind.STATIC, SUBSTITUTES, method.methodName(), method.invocationType())
                                : argument)
                .toArray(ConstantDesc[]::new);
        code.invokedynamic(lambda.invokedynamic().asSymbol().withArgs(arguments));
    }

    /** That class cannot be seeded, so a plain {@link Random} takes its place. */
    private static void seed(CodeBuilder code, InvokeInstruction call) {
        if (call.name().equalsString("current")) {
            code.invokestatic(SUBSTITUTES, "threadLocalRandom", MethodTypeDesc.of(RANDOM));
        } else {
            code.invokevirtual(RANDOM, call.name().stringValue(), call.typeSymbol());
        }
    }

    /** A virtual thread inherits its parent's scheduler, and so stays in its simulated process. */
    private static void makeVirtual(CodeBuilder code, InvokeInstruction call) {
        MethodTypeDesc type = call.typeSymbol().returnType().displayName().endsWith("OfPlatform")
                ? call.typeSymbol().changeReturnType(VIRTUAL_BUILDER)
                : call.typeSymbol();
        switch (call.name().stringValue()) {
            case "ofPlatform" -> code.invokestatic(call.owner().asSymbol(), "ofVirtual", type);
            case "daemon" -> {}
            case "priority" -> code.pop();
            default -> code.invokeinterface(VIRTUAL_BUILDER, call.name().stringValue(), type);
        }
    }

    private static void retime(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call && nameOf(call).equals("java/lang/System.nanoTime")) {
            code.getstatic(CLOCK, "nanos", CD_long);
        } else {
            code.with(element);
        }
    }

    private static String nameOf(DirectMethodHandleDesc method) {
        return method.owner().packageName().replace('.', '/') + "/"
                + method.owner().displayName() + "." + method.methodName();
    }

    private static String nameOf(InvokeInstruction call) {
        return call.owner().asInternalName() + "." + call.name().stringValue();
    }
}
