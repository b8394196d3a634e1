# Queries that ignore the dominant elements have a low recall

Found by an independent tester (a model), whose part was search. Open: no fix has been tried.

**How it shows.** On the first queries of 30,000 MiniLM embeddings under `IP`, while `measured_recall` was 0.999 or more:

| Stored vectors | Queries | Recall |
|---|---|---|
| A price of about 30 is appended | `KNN`, with 0 for the price | 0.671 |
| The last 256 elements come from other documents, with ten times the weight | `VECTOR_RANGE`, with 0 for those | 0.894 |

A filtered `KNN` on a similar concatenation under `COSINE` had 0.954. With weights of 12 to 25 the tester measured 0.30 to 0.47, which did not recover:
the calibration's ground truth is a scan of the same codes. With other prices and seeds it measured 0.36 and 0.86 for the two rows above.

**Likely cause, not confirmed.** The links and the quantizer follow the distances between stored vectors, which the dominant elements decide.
The first effort is measured with stored vectors as queries. None of the three fits queries that ignore those elements.
A range's scan of codes also trusts their bounds, which `KNN` checks against exact distances. Its recall stayed at 0.894 through 40 s of such traffic.

**Test.** `tests/known_issues/test_unevenly_scaled_vectors.py` is expected to fail. On its synthetic data the range falls just short of 0.99, in most runs.
