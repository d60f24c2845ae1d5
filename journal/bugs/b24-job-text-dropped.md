# B24: a negation, and other parts of a job, were dropped

**How it showed.** `where: ! rain.v > 1` counted the cells above 1, and an empty `where:` filtered nothing. Both exited 0.

**Found by** the independent search for bugs at `1cf62f64`.

**Cause.** YAML takes a leading `!` for a tag and a leading `&` for an anchor, and `JobTextParser` looked at neither. It also treated a key without a value as an absent key.

**Fix.** Tags and anchors are refused on values, keys, lists and maps, and so is a key whose value is empty or `null`. A GeoJSON object that gives its type or shape twice is refused too,
where the last used to win. The reference refuses tags, anchors, empty values and repeated keys as well.

**Tests.** `RefusalTest.aBadJobIsToldWhatIsWrong` in `core/job`, `RegionFileTest.refusesAShapeThatIsGivenTwice`, and the reference's `test_nothing_in_a_job_is_dropped`.

**Cost.** A program that wrote `"region": null` for no region must leave the key out.

**An independent attempt** found that GeoJSON still dropped a shape under a key that its type does not have: a `Feature` with `coordinates` or `Geometry` was an empty region.
That is now refused (`RegionFileTest.refusesAShapeUnderAKeyThatItsTypeDoesNotHave`).
