# Running the checks side by side
