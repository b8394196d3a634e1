# An elected voter rebuilt a graph that the other voters could supply

**Found by** an independent check of recorded histories.

**How it showed.** All voters restarted, one with a damaged links file. If that one won the election, it rebuilt its graph: 5.0 s against 0.4 s for 40,000 vectors.

**Cause.** A leader gave up the fetch at once, although it hands over half a second later.

**Fix.** Only a lone primary does. Any other node tries for the documented 5 s.

**Cost.** If no voter has a usable graph, the leader begins its rebuild 5 s later.

**Test.** `test_fetch_the_links_on_an_elected_voter_with_a_damaged_graph` in `tests/storage/test_damaged_files.py`.
