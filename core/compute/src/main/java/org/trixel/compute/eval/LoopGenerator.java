package org.trixel.compute.eval;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;

/**
 * Run-time code generation for {@link FusedInstruction}: makes a class with one loop for a whole arithmetic expression,
 * which the JIT auto-vectorises. The expression is given in postfix: {@code a} to {@code z} are arrays, {@code A} to
 * {@code Z} are constants, and the operators are {@code + - * /}, {@code |} (the absolute value) and {@code ~} (the
 * negative).
 */
final class LoopGenerator {
    interface Loop {
        void run(double[][] arrays, double[] constants, double[] out, int count);
    }

    private static final ClassDesc DOUBLES = CD_double.arrayType();
    private static final MethodTypeDesc RUN = MethodTypeDesc.of(CD_void, DOUBLES.arrayType(), DOUBLES, DOUBLES, CD_int);

    /** Local variables. */
    private static final int ARRAYS = 1;

    private static final int CONSTANTS = 2;
    private static final int OUT = 3;
    private static final int COUNT = 4;
    private static final int INDEX = 5;
    private static final int FIRST_ARRAY = 6;
    private static final int FIRST_CONSTANT = FIRST_ARRAY + 26;

    private LoopGenerator() {}

    /** The class is unloaded once the loop is no longer used. */
    static Loop compile(String postfix) {
        byte[] bytes = ClassFile.of()
                .build(
                        ClassDesc.of(LoopGenerator.class.getName() + "Loop"),
                        type -> type.withInterfaceSymbols(ClassDesc.of(Loop.class.getName()))
                                .withMethodBody(
                                        INIT_NAME,
                                        MTD_void,
                                        0,
                                        code -> code.aload(0)
                                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                                .return_())
                                .withMethodBody("run", RUN, ClassFile.ACC_PUBLIC, code -> writeLoop(postfix, code)));
        try {
            return (Loop) MethodHandles.lookup()
                    .defineHiddenClass(bytes, true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot load the loop for " + postfix, e);
        }
    }

    private static void writeLoop(String postfix, CodeBuilder code) {
        postfix.chars().distinct().forEach(symbol -> {
            if (Character.isLowerCase(symbol)) {
                code.aload(ARRAYS).loadConstant(symbol - 'a').aaload().astore(FIRST_ARRAY + symbol - 'a');
            } else if (Character.isUpperCase(symbol)) {
                code.aload(CONSTANTS).loadConstant(symbol - 'A').daload().dstore(FIRST_CONSTANT + 2 * (symbol - 'A'));
            }
        });
        Label end = code.newLabel();
        Label top = code.iconst_0().istore(INDEX).newBoundLabel();
        code.iload(INDEX).iload(COUNT).if_icmpge(end).aload(OUT).iload(INDEX);
        postfix.chars().forEach(symbol -> write(symbol, code));
        finite(code).dastore().iinc(INDEX, 1).goto_(top).labelBinding(end).return_();
    }

    /** An infinity stays one, or becomes NaN, in every operation but as a divisor. So only those need checking. */
    private static void write(int symbol, CodeBuilder code) {
        switch (symbol) {
            case '+' -> code.dadd();
            case '-' -> code.dsub();
            case '*' -> code.dmul();
            case '/' -> finite(code).ddiv();
            case '~' -> code.dneg();
            case '|' ->
                code.invokestatic(ClassDesc.of(Math.class.getName()), "abs", MethodTypeDesc.of(CD_double, CD_double));
            default -> {
                if (Character.isLowerCase(symbol)) {
                    code.aload(FIRST_ARRAY + symbol - 'a').iload(INDEX).daload();
                } else {
                    code.dload(FIRST_CONSTANT + 2 * (symbol - 'A'));
                }
            }
        }
    }

    /** Turns an infinity into NaN, since infinity times zero is NaN. */
    private static CodeBuilder finite(CodeBuilder code) {
        return code.dup2().dconst_0().dmul().dadd();
    }
}
