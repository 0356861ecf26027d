# A wrong call of the saver erased other threads (L191)

An independent test of the clients found that `delete_for_runs([None])` erased every checkpoint without a run id, and that
`prune("42", strategy="delete")` deleted the threads "4" and "2". Ids were compared as text, and a string was taken for a list.

**Fix.** Both calls refuse a string as invalid before they change anything, and `delete_for_runs` refuses `None`.
The cost is that a run whose id is the text "None" cannot be deleted by its id.

**Test.** `test_a_wrong_erasure_changes_nothing` fails without the fix.
