package org.trixel.job.expression;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.trixel.job.expression.Expression.Binary;
import org.trixel.job.expression.Expression.Constant;
import org.trixel.job.expression.Expression.Unary;
import org.trixel.job.expression.syntax.FormulaParser;
import org.trixel.job.expression.syntax.FormulaParser.AtomContext;
import org.trixel.job.expression.syntax.FormulaParser.CallContext;
import org.trixel.job.expression.syntax.FormulaParser.ComparisonContext;
import org.trixel.job.expression.syntax.FormulaParser.ConjunctionContext;
import org.trixel.job.expression.syntax.FormulaParser.DisjunctionContext;
import org.trixel.job.expression.syntax.FormulaParser.NegationContext;
import org.trixel.job.expression.syntax.FormulaParser.ProductContext;
import org.trixel.job.expression.syntax.FormulaParser.SignedContext;
import org.trixel.job.expression.syntax.FormulaParser.SumContext;
import org.trixel.job.text.JobField;
import org.trixel.model.time.Calendar;
import org.trixel.model.work.YieldPoint;

/**
 * Turns the parse tree of one formula into an {@link Expression}. It resolves names, checks that aggregates and
 * variables stand only where they may, limits the tree's size, and adds the aggregates that it meets to the job's list.
 * Each instance serves one formula.
 */
final class ExpressionBuilder {
    private static final int MAX_NODES = 10_000;
    private static final int MAX_DEPTH = 500;
    private static final Map<String, BinaryOperator> OPERATORS = Map.of(
            "+", BinaryOperator.ADD,
            "-", BinaryOperator.SUBTRACT,
            "*", BinaryOperator.MULTIPLY,
            "/", BinaryOperator.DIVIDE,
            "==", BinaryOperator.EQUAL,
            "!=", BinaryOperator.NOT_EQUAL,
            "<", BinaryOperator.LESS,
            "<=", BinaryOperator.LESS_OR_EQUAL,
            ">", BinaryOperator.GREATER,
            ">=", BinaryOperator.GREATER_OR_EQUAL);

    private final JobField field;
    private final NameResolver nameResolver;
    private final List<Aggregate> aggregates;

    /** Whether what is being built is evaluated for each cell, and not for each group. */
    private boolean isPerCell;

    private boolean mayReadVariables = true;
    private boolean hasAggregate;
    private int nodes;

    /** @param aggregates those of the job so far; new ones are added */
    ExpressionBuilder(JobField field, NameResolver nameResolver, List<Aggregate> aggregates) {
        this.field = field;
        this.nameResolver = nameResolver;
        this.aggregates = aggregates;
    }

    /** The formula of a {@code select}. */
    Expression coordinate() {
        mayReadVariables = false;
        Expression formula = perVisit();
        if (formula.contains(Expression.Running.class::isInstance)) {
            throw field.refusal(
                    "a selection cannot use running values. Use numbers, time fields, loop variables, lat and lon.");
        }
        return formula;
    }

    Expression perVisit() {
        isPerCell = true;
        Expression formula = bounded(build(FormulaSyntax.parse(field)));
        if (formula.contains(Expression.Weight.class::isInstance)) {
            throw field.refusal("a cell has a 'weight' for each of its groups, so only aggregates can use that.");
        }
        return formula;
    }

    Expression entry() {
        Expression entry = bounded(build(FormulaSyntax.parse(field)));
        if (!hasAggregate) {
            throw field.refusal("the formula has no aggregate. Use one of %s.", FunctionCalls.aggregateNames());
        }
        return entry;
    }

    private Expression build(DisjunctionContext node) {
        return join(
                BinaryOperator.OR, node.conjunction().stream().map(this::build).toList());
    }

    private Expression build(ConjunctionContext node) {
        return join(
                BinaryOperator.AND, node.negation().stream().map(this::build).toList());
    }

    private Expression build(NegationContext node) {
        return node.negation() != null
                ? new Unary(UnaryOperator.NOT, build(node.negation()))
                : build(node.comparison());
    }

    private Expression build(ComparisonContext node) {
        List<Expression> operands = new ArrayList<>();
        for (SumContext sum : node.sum()) {
            operands.add(build(sum));
        }
        List<Expression> links = new ArrayList<>();
        for (int i = 0; i < node.operators.size(); i++) {
            links.add(new Binary(operatorOf(node.operators.get(i)), operands.get(i), operands.get(i + 1)));
        }
        return join(BinaryOperator.AND, links.isEmpty() ? operands : links);
    }

    private Expression build(SumContext node) {
        return fold(node.operators, node.product(), this::build);
    }

    private Expression build(ProductContext node) {
        return fold(node.operators, node.signed(), this::build);
    }

    private Expression build(SignedContext node) {
        if (node.sign == null) {
            return node.atom() != null ? build(node.atom()) : build(node.call());
        }
        Expression operand = build(node.signed());
        return node.sign.getText().equals("-") ? new Unary(UnaryOperator.NEGATE, operand) : operand;
    }

    private Expression build(AtomContext node) {
        if (node.disjunction() != null) {
            return build(node.disjunction());
        }
        String text = node.getText();
        if (node.NUMBER() != null) {
            double number = Double.parseDouble(text);
            return new Constant(Double.isFinite(number) ? number : Double.NaN);
        }
        if (node.TEXT() != null) {
            throw field.refusal("text in quotes can stand only in date(\"2020-06-01\"), or as a quantile's method.");
        }
        if (text.equals("null")) {
            return new Constant(Double.NaN);
        }
        Expression input = node.VARIABLE() != null ? variable(text) : nameResolver.resolve(text, field);
        if (!isPerCell) {
            throw field.refusal(
                    "'%s' varies from cell to cell. Put it inside an aggregate, as in mean(%s).", text, text);
        }
        return input;
    }

    private Expression variable(String text) {
        if (!mayReadVariables) {
            throw field.refusal(
                    "'%s' cannot choose a level. Use numbers, time fields, loop variables, lat and lon.", text);
        }
        int dot = text.indexOf('.');
        boolean isQuoted = text.endsWith("\"") || text.endsWith("'");
        String name = isQuoted ? text.substring(dot + 2, text.length() - 1) : text.substring(dot + 1);
        return nameResolver.resolve(text.substring(0, dot), name, field);
    }

    private Expression date(CallContext node) {
        Calendar calendar = nameResolver.calendarFor("date", field);
        String text = lastText(node)
                .filter(_ -> node.disjunction().size() == 1)
                .orElseThrow(() -> field.refusal("date() takes one time in quotes, as in date(\"2020-06-01\")."));
        return new Constant(TimeField.TIME.of(field.parsed(_ -> calendar.parse(text)), calendar));
    }

    /** What the quotes hold, if a call's last argument is only a text. */
    private static Optional<String> lastText(CallContext node) {
        return node.disjunction().reversed().stream()
                .limit(1)
                .filter(last -> last.getStart().getType() == FormulaParser.TEXT
                        && last.getStart().equals(last.getStop()))
                .map(last -> last.getText().substring(1, last.getText().length() - 1))
                .findFirst();
    }

    private Expression build(CallContext node) {
        String name = node.NAME().getText();
        FunctionCalls.checkExists(name, field);
        if (name.equals("date")) {
            return date(node);
        }
        if (!FunctionCalls.isAggregate(name)) {
            return FunctionCalls.function(name, arguments(node), field);
        }
        if (isPerCell) {
            throw field.refusal(
                    "%s() is an aggregate, so it cannot stand in 'where', 'select' or 'by', or inside another aggregate. "
                            + "For two values of one cell use least() or greatest().",
                    name);
        }
        isPerCell = true;
        Aggregate aggregate = aggregate(name, node);
        isPerCell = false;
        hasAggregate = true;
        if (!aggregates.contains(aggregate)) {
            aggregates.add(aggregate);
        }
        return new Expression.Aggregated(aggregates.indexOf(aggregate));
    }

    private Aggregate aggregate(String name, CallContext node) {
        Optional<String> method = lastText(node).filter(_ -> name.equals("quantile"));
        List<Expression> arguments = node.disjunction().stream()
                .limit(node.disjunction().size() - (method.isPresent() ? 1L : 0))
                .map(argument -> bounded(build(argument)))
                .toList();
        return name.equals("quantile")
                ? FunctionCalls.quantile(arguments, method, field)
                : FunctionCalls.aggregate(name, arguments, field);
    }

    private List<Expression> arguments(CallContext node) {
        return node.disjunction().stream().map(this::build).toList();
    }

    private static <T> Expression fold(List<Token> operators, List<T> operands, Function<T, Expression> build) {
        Expression result = build.apply(operands.getFirst());
        for (int i = 0; i < operators.size(); i++) {
            result = new Binary(operatorOf(operators.get(i)), result, build.apply(operands.get(i + 1)));
        }
        return result;
    }

    private static BinaryOperator operatorOf(Token token) {
        return requireNonNull(OPERATORS.get(token.getText()), "The grammar admits no other operator");
    }

    private static Expression join(BinaryOperator operator, List<Expression> operands) {
        return operands.stream()
                .reduce((left, right) -> new Binary(operator, left, right))
                .orElseThrow();
    }

    /** A chain uses its middle operands twice, so a short text can make a vast tree. Check before any other walk. */
    private Expression bounded(Expression expression) {
        YieldPoint.offer();
        countNodes(expression, 1);
        return expression;
    }

    private void countNodes(Expression expression, int depth) {
        if (++nodes > MAX_NODES || depth > MAX_DEPTH) {
            throw field.refusal(
                    "the formula has more than %,d steps, or more than %d in a row. Simplify it.",
                    MAX_NODES, MAX_DEPTH);
        }
        for (Expression operand : expression.operands()) {
            countNodes(operand, depth + 1);
        }
    }
}
