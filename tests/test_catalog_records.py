"""The log that changes of the catalog take."""


def test_log_as_much_for_a_later_index_as_for_an_early_one(primary):
    log_bytes = []
    for number in range(100):
        primary.execute("FT.CREATE", f"i{number}", "PREFIX", 1, f"{number}:", "SCHEMA", "t", "TAG")
        log_bytes.append(int(primary.get_info("persistence")["log_appended_bytes"]))
    assert log_bytes[-1] - log_bytes[-11] < 2 * (log_bytes[10] - log_bytes[0])
