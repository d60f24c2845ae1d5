# B281: a member in memory replaced another

**Found** by an independent check. After `xr.concat` along a pandas index, `r2` replaced every step of `r1`.

**Cause.** The client sent a scalar coordinate only if it was a number or one of numpy's strings.

**Fix.** Strings of any type count. An array also sends its description, and so meets the check that a file does. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_a_member_s_name_may_have_any_type`, in `testing/e2e/python/test_conventions.py`.
