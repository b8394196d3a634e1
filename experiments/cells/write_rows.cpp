// Writes the rows as an .fbin file, from which the `benchmark` example of the graph crate builds links.
// Usage: write_rows ROW_COUNT > base.fbin
#include "dataset.h"
int main(int, char** arguments) {
  uint32_t header[] = {uint32_t(atol(arguments[1])), DIMENSION}; generate_rows(header[0]), fwrite(header, 4, 2, stdout);
  for (auto& row : base) { float values[DIMENSION]; for (int i = 0; i < DIMENSION; i++) values[i] = row[i] / SCALE; fwrite(values, 4, DIMENSION, stdout); }
}
