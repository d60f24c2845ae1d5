# Which reductions share a stage in Python

**The problem.** The client lets values combine if they have the same cells and groups, and it put all such values in one stage.
But a stage gives all its variables the same further dimensions, and cannot read itself. That tripled a sum
([B284](../bugs/b284-surface-variable-per-level.md)), and refused standardized anomalies ([B295](../bugs/b295-false-circle-of-stages.md)).

| option | verdict |
|---|---|
| Read a variable that lacks a dimension at its first level. | Not built. It mends B284, but not B295, nor a mean over levels that shares a stage which keeps them. |
| Make levels and depth part of a stage's identity. | Not built. Operands on the same groups would no longer align, so working programs would be refused. |
| Leave both out of its identity, and let the compiler split it. | Chosen. |

The compiler puts each variable in the *part* that has its kept levels, its pooled levels and its depth. One part drives a job, and the others
join it by `cell`. A part reads only shallower ones, so there is no circle.

**The cost.** Variables of unlike levels or depth take a scan each, and a join, where they shared one scan. Those alike still share. This was not timed.
