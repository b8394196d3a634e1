"""The parts of `measure_many_replicas.py`."""
