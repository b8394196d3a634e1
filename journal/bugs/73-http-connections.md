# Bug 73, HTTP: silent connections delayed `/health`

Found by an independent check: stress and guards.

**How it showed.** With 800 silent connections, `/health` took 15 s.

**Cause.** The listener accepted nothing while 256 connections were open, each for 5 s.

**Fix.** The oldest connection is closed to make room for a new one. `/health` took 1 ms.

**Cost.** A slow scrape is cut if 256 later connections are open at once.

**Test.** `test_answer_probe_beside_silent_http_connections` in `tests/server/test_pipeline_safety.py`.
