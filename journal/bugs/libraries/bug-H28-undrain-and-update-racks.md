# H28: `undrain` did nothing, and `update-racks` stuck

**How it showed.** `undrain` of a node in a drained rack succeeded without effect. `update-racks` stuck after a change of
`httpPort`. Found by the outside review of `0f9f5e8`.

**The cause.** `undrain` removes one name, and a node is drained by either of two. `update-racks` asked old pods at the new
template's port.

**The fix.** `undrain` names what stays drained, and fails unless some node takes data again. It does not remove the other
name, since a bad node should stay drained when its rack's maintenance ends. `update-racks` takes each pod's port from that
pod.

**Tests.** `test_an_undrain_that_succeeds_lets_the_node_take_data`, `test_undrain_says_what_is_still_drained`, and
`test_update_racks_rolls_out_a_change_of_the_values`.

**The cost,** by reasoning: none.
