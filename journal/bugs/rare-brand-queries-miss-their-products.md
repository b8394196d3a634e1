# Queries for a rare brand missed its products

Found by two independent testers (models), of public reports and of recall.

A `KNN` for a series of 12 products in different categories had a recall of 0.15 to 0.89, while `measured_recall` said 0.99. Brand names on 500,000 MiniLM embeddings had 0.943.
Calibration helped only above 3% of the traffic. Even then a higher effort could miss what a lower one had found, and the effort swung between 128 and 2,048.

## Cause

Each product links to its category, which is no nearer to the query than any other. So the traversal converged among the vectors that are nearest by chance, and was accepted. Whether a
search ended in a scan depended on its budget and on a test of convergence, which a higher effort passed more easily. A probe stopped at the first effort without misses, and took all higher ones to have none.

## Fix

Each search [judges its own hits](../far-hits.md), and is widened or scans. A probe also measures the effort that is in use.

## Cost

Such a query reads all short codes. The entry on the decision has the cost for other queries.

## Tests

`crates/graph/tests/graph/rare_directions.rs`, which also asserts that the same searches miss without the check.
