# "Not in my category" missed the query's brand if every product had one

Found while measuring the [check of a search's hits](../far-hits.md).

**How it showed.** Among 400,000 products that each belong to a brand of 15, a filter that excludes the query's category left a recall of 0.88.

**Cause.** Such a query is no outlier among these documents. If the cell search met no product of its brand, no hit was isolated either.

**Fix.** A cell search whose filter accepts most documents scans if the query is far from its nearest centroid, and its hits are about twice as far. The recall is 0.99.

**Cost.** On MiniLM embeddings, 4.5% of the searches that exclude their own neighborhood scan, in place of 3%.

**Test.** `scan_other_categories_if_every_product_has_a_brand` in `crates/graph/tests/graph/rare_directions.rs`.
