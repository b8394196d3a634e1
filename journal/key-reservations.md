# Reserving the keys of routed writes
