// Measures how many matches of the nearest k-means cells hold a filtered search's true neighbors.
// Usage: probe_depth ROW_COUNT CELL_COUNT...   Build: g++ -O3 -march=native -fopenmp (needs AVX-512 VNNI).
#include "dataset.h"
int main(int argument_count, char** arguments) {
  size_t row_count = atol(arguments[1]); generate_rows(row_count), cluster_rows(argument_count, arguments);
  const char* KINDS[] = {"correlated", "independent", "opposed", "conjunction"}; const double SELECTIVITIES[] = {.001, .01, .05, .2};
  // By clustering, filter and k: for each true neighbor, the matches and the rows of cells with a match up to its cell.
  vector<array<array<array<vector<uint32_t>, 2>, 2>, 16>> depths(assignments.size()); vector<uint32_t> ranks[16];
#pragma omp parallel for schedule(dynamic)
  for (int query_index = 0; query_index < QUERY_COUNT; query_index++) {
    uint32_t taxonomy = hash_values(12, query_index) % LIMIT; Vector query = generate_vector(query_index, true, taxonomy); vector<int> distances(row_count);
    for (size_t row = 0; row < row_count; row++) { int sum = 0; for (int i = 0; i < DIMENSION; i++) { short difference = base[row][i] - query[i]; sum += difference * difference; } distances[row] = sum; }
    for (int filter = 0; filter < 16; filter++) {
      int kind = filter / 4, width = LIMIT * pow(SELECTIVITIES[filter % 4], kind == 3 ? .5 : 1);
      uint32_t lower = kind == 1 ? 0 : clamp(int(kind ? (taxonomy + LIMIT / 2) % LIMIT : taxonomy) - width / 2, 0, LIMIT - width), span = kind == 1 ? LIMIT : width, price = kind % 2 ? width : LIMIT;
      vector<pair<int, uint32_t>> matches;
      for (size_t row = 0; row < row_count; row++) if ((taxonomies[row] - lower < span) & (prices[row] < price)) matches.emplace_back(distances[row], row);
      partial_sort(matches.begin(), matches.begin() + 100, matches.end());
      uint32_t rank = count_if(distances.begin(), distances.end(), [bound = matches[9].first](int distance) { return distance <= bound; });
      for (size_t index = 0; index < assignments.size(); index++) {
        auto& cells = assignments[index]; size_t cell_count = 16 * centroid_blocks[index].size();
        vector<array<uint32_t, 2>> counts(cell_count); vector<int> cell_distances(cell_count), order(cell_count); array<uint32_t, 2> totals{};
        for (auto& match : matches) counts[cells[match.second]][0]++;
        for (size_t i = 0; i < cell_count; i += 16) _mm512_storeu_si512(&cell_distances[i], centroid_blocks[index][i / 16].measure_distances(query));
        iota(order.begin(), order.end(), 0), sort(order.begin(), order.end(), [&](int a, int b) { return cell_distances[a] < cell_distances[b]; });
        for (int cell : order) totals[1] += counts[cell][0] ? row_count / cell_count : 0, totals[0] += counts[cell][0], counts[cell] = totals;
#pragma omp critical
        for (int k = 0; k < 2; k++) for (int i = 0; i < (k ? 100 : 10); i++) for (int measure = 0; measure < 2; measure++) depths[index][filter][k][measure].push_back(counts[cells[matches[i].second]][measure]);
      }
#pragma omp critical
      ranks[filter].push_back(rank);
    }
  }
  auto get_quantile = [](vector<uint32_t>& values, double share) { sort(values.begin(), values.end()); return values[share * (values.size() - 1)] / 1e3; };
  for (size_t index = 0; index < assignments.size(); index++) {
    printf("%zu cells. Thousands of matches for recall 0.5, 0.8, 0.9 and 0.97, and of rows for 0.97; k = 10, then 100; rank of the tenth match: p50, p90, p99\n", 16 * centroid_blocks[index].size());
    for (int filter = 0; filter < 16; filter++) {
      printf("%11s %.3f", KINDS[filter / 4], SELECTIVITIES[filter % 4]);
      for (auto& [matches, rows] : depths[index][filter]) { for (double share : {.5, .8, .9, .97}) printf(" %6.1f", get_quantile(matches, share)); printf(" %6.0f |", get_quantile(rows, .97)); }
      printf(" %7.1f %7.1f %7.1f\n", get_quantile(ranks[filter], .5), get_quantile(ranks[filter], .9), get_quantile(ranks[filter], .99));
    }
  }
}
