# B261: a curvilinear stage lost its cells

**How it showed.** End-stamped `noleap` means from 1 March of a leap year gave a stage of no cells. Other jobs on that grid then counted none too.

**Found by** an independent check.

**Cause.** The hidden job that reads a grid's positions assumed that a step moves by a millisecond at most. 28 February's mean moves by a day. The empty positions were cached.

**Fix.** `PositionsJob` asks `StampRule` for its range. `StagePositions` fails on empty positions, and does not keep them.

**Test.** `test_a_curvilinear_stage_finds_its_positions_after_a_leap_day`, in `answers/test_passing_on.py`.
