# B361: a scenario in a group replaced another

**Found** by an independent check. Of two stores written with `to_zarr(group=)`, ssp585 replaced ssp126, and one member another.

**Cause.** `CfFile` looked for members and experiments only among the root's attributes.

**Fix.** A variable sees the attributes of its group and of all above it, for experiments, members, levels, periods, constants and shipped readings. [Descriptions](../decisions/replacing-by-description.md) guard the whole kind.

**Test.** `test_a_group_s_attributes_name_its_member_and_experiment`, in `testing/e2e/answers/test_descriptions.py`.
