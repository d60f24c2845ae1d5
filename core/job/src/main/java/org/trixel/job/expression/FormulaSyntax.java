package org.trixel.job.expression;

import java.util.List;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.trixel.job.expression.syntax.FormulaLexer;
import org.trixel.job.expression.syntax.FormulaParser;
import org.trixel.job.text.JobField;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * Runs the parser that ANTLR generates from {@code Formula.g4}, within limits on depth and memory, and refuses a
 * formula at its first syntax error.
 */
final class FormulaSyntax extends BaseErrorListener {
    /** A pair of brackets takes about eight rules. */
    private static final int MAX_RULE_DEPTH = 900;

    /** Its node of the parse tree, with its lists and a token. */
    private static final int BYTES_PER_RULE = 200;

    private static final int RULES_PER_CHARGE = 256;

    private static final String OPERATORS = "The operators are + - * / == != < <= > >= and or not.";

    private final JobField field;

    private FormulaSyntax(JobField field) {
        this.field = field;
    }

    static FormulaParser.DisjunctionContext parse(JobField field) {
        FormulaLexer lexer = new FormulaLexer(CharStreams.fromString(field.text()));
        FormulaParser parser = new FormulaParser(new CommonTokenStream(lexer)) {
            private long rules;

            @Override
            public void enterRule(ParserRuleContext context, int state, int rule) {
                super.enterRule(context, state, rule);
                if (++rules % RULES_PER_CHARGE == 0) {
                    MemoryAccount.current().raiseTo(MemoryUse.PARSING, BYTES_PER_RULE * rules);
                    YieldPoint.offer();
                }
                if (context.depth() > MAX_RULE_DEPTH) {
                    throw field.refusal("the formula is nested too deeply. Simplify it.");
                }
            }
        };
        for (Recognizer<?, ?> recognizer : List.of(lexer, parser)) {
            recognizer.removeErrorListeners();
            recognizer.addErrorListener(new FormulaSyntax(field));
        }
        return parser.formula().disjunction();
    }

    @Override
    public void syntaxError(
            Recognizer<?, ?> recognizer, Object symbol, int line, int column, String message, RecognitionException e) {
        if (symbol instanceof Token token && token.getType() == Token.EOF) {
            throw field.refusal("the formula ends too early. Check its brackets; inside braces, put it in quotes.");
        }
        String rest = field.text()
                .lines()
                .skip(line - 1L)
                .findFirst()
                .orElse("")
                .codePoints()
                .skip(column)
                .limit(20)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        throw field.refusal("the formula cannot be read at column %d, '%s'. %s", column + 1, rest, OPERATORS);
    }
}
