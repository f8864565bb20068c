# M25: the Python package stored stale sparse vectors and rounded integers

**Found by** an independent test of the clients, by a model.

| Symptom | Cause | Fix and test |
|---|---|---|
| `copy_changes` kept the old model's sparse vectors | A function that the process could not build counted as equal to the target's | The stored schemas are compared, and a missing function that is needed is an error. `test_copy_compares_sparse_functions_that_it_cannot_build` |
| An update of one record without lists kept its old sparse vector | The package inspected the columns before chromadb had made lists of them | It makes the lists first. `test_update_of_one_record_without_lists_replaces_its_sparse_vector` |
| `[1700000000000000001, 0.5]` was stored rounded, a regression of M3 | The conversion to floats was not checked | `ValueError`. `test_integer_beside_a_float_is_not_rounded` |
| A delete with an empty `$contains` of `#document` in `where` removed every record with a document | Only `where_document` was checked | `ValueError`. `test_empty_text_in_where_selects_nothing_for_a_write` |
| A proxy's JSON with a field `error` counted as the server's refusal | Any value was taken for an error's name | It must have the form of the API's names. `test_response_without_evidence_is_an_unknown_outcome` |

**Cost.** None.
