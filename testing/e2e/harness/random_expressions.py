"""Random expressions. Brackets are often left out, so that precedence is tested too."""

from .fields import NAMES

_NUMBERS = ["0", "1", "2", "0.1", "-3", "2.5", "273.15", "1e-3", "1e300", "128"]
# The same as `lon`, which could not be compared with the larger of those numbers.
_LON = "least(lon, 180)"
_COMPARISONS = ["==", "!=", "<", "<=", ">", ">="]
_FORMS = [
    *(f"{{}} {operator} {{}}" for operator in "+-*/"),
    *(f"({{}} {operator} {{}})" for operator in [*"+-*/", *_COMPARISONS, "and", "or"]),
    *(f"{function}({{}})" for function in ["abs", "sqrt", "floor", "missing", "radians", "exp", "log", "sin", "cos"]),
    *(f"{function}({{}}, {{}})" for function in ["least", "greatest", "pow"]),
    "-{}",
    "(not {})",
    "({} < {} <= {})",
    "({} or not {} > {} and {})",
    "if({}, {}, {})",
    "bits({}, 1, 3)",
    "bits(floor({}), {}, 2)",
]
_AGGREGATES = [f"{name}({{}})" for name in ["count", "min", "max", "sum", "mean", "var", "std"]] + [
    "mean({}, {})",
    "mean({}, cos(radians(lat)))",
]


class Expressions:
    """`random` is a `random.Random`."""

    def __init__(self, random, aliases, quantiles):
        self.random, self.aliases = random, aliases
        self.aggregates = _AGGREGATES + [f"quantile({{}}, {q})" for q in (0, 0.07, 0.5, 0.99, 1) if quantiles]

    def variable(self):
        return f"{self.random.choice(self.aliases)}.{self.random.choice(NAMES)}"

    def value(self, depth):
        if depth == 0:
            return self.random.choices([self.variable(), self.random.choice(_NUMBERS), "lat", _LON], [12, 4, 1, 1])[0]
        return _fill(self.random.choice(_FORMS), lambda: self.value(self.random.randrange(depth)))

    def condition(self):
        comparison = f"{self.variable()} {self.random.choice(_COMPARISONS)} {self.random.choice(_NUMBERS[:4])}"
        return self.random.choice([comparison, f"{comparison} or {self.value(1)}", self.value(2)])

    def aggregate(self):
        return _fill(self.random.choice(self.aggregates), lambda: self.value(self.random.randrange(4)))

    def entry(self):
        return self.aggregate() if self.random.random() < 0.7 else _fill(self.random.choice(_FORMS), self.aggregate)


def _fill(form, make):
    return form.format(*(make() for _ in range(form.count("{}"))))
