# A rebuilt replica trailed its primary on uniform vectors

Found by independent testers (models), of earlier bugs and of recall.

**How it showed.** On 100,000 uniform vectors with 20 zero vectors that a filter rejects, a replica that had just rebuilt its graph had a recall of 0.959, beside the primary's 0.985.

**Cause.** Links mean little among such vectors. Whether a search scanned depended on one hit passing the threshold of isolation, which happened less often in the rebuilt graph.

**Fix.** [Three weakly isolated hits](../far-hits.md#further-shapes) lead to a scan if the search has measured an eighth of its candidates. The two nodes now have 0.998 and 1.

**Cost.** All such searches scan, in place of 60 to 90%. At 600,000 vectors both nodes scan too, and have 1.000 from the first query. Their filtered effort stayed the widest one, so a search read 1.9M codes. Larger indexes were not measured.

**Test.** None in the project. The tester's script, which starts both nodes, passes.
