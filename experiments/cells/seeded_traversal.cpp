// Counts the memory reads and the recall of filtered traversals that start from cells, or from random matches.
// Usage: GRAPH=file seeded_traversal ROW_COUNT CELL_COUNT < plans. The file is a `--cache` of the graph crate's benchmark.
// Each line of the plans has the six fields of `Plan`; a line that starts with -1 runs the plans before it.
#include "dataset.h"
#include <queue>
struct Plan {
  int uses_cells, seed_count;
  // Expansions of matches; of rejected neighbors of matches (-1: all of them, unmeasured); and of the nearest nodes of all.
  int match_count, bridge_count, routing_count, filter_mask;
};
using Candidate = pair<int, uint32_t>;
using Frontier = priority_queue<Candidate, vector<Candidate>, greater<>>;
int main(int argument_count, char** arguments) {
  size_t row_count = atol(arguments[1]); generate_rows(row_count), cluster_rows(argument_count, arguments);
  vector<array<uint32_t, 32>> links; auto& cells = assignments[0]; size_t cell_count = 16 * centroid_blocks[0].size();
  vector<vector<uint32_t>> members(cell_count); for (size_t row = 0; row < row_count; row++) members[cells[row]].push_back(row);
  const char* KINDS[] = {"correlated", "independent", "opposed", "conjunction"}; const double SELECTIVITIES[] = {.01, .05, .2};
  struct Case { vector<uint32_t> seeds[2]; vector<bool> is_match; int bounds[2]; };
  struct Query { Vector values; Case cases[12]; vector<uint32_t> nearest_rows; };
  vector<Query> queries(QUERY_COUNT);
  auto measure_row = [](const Vector& query, uint32_t row) { int sum = 0; for (int i = 0; i < DIMENSION; i++) { short difference = base[row][i] - query[i]; sum += difference * difference; } return sum; };
#pragma omp parallel for schedule(dynamic)
  for (int query_index = 0; query_index < QUERY_COUNT; query_index++) {
    uint32_t taxonomy = hash_values(12, query_index) % LIMIT; Query& query = queries[query_index]; query.values = generate_vector(query_index, true, taxonomy);
    vector<int> cell_distances(cell_count), order(cell_count), distances(row_count);
    for (size_t row = 0; row < row_count; row++) distances[row] = measure_row(query.values, row);
    for (size_t i = 0; i < cell_count; i += 16) _mm512_storeu_si512(&cell_distances[i], centroid_blocks[0][i / 16].measure_distances(query.values));
    iota(order.begin(), order.end(), 0), sort(order.begin(), order.end(), [&](int a, int b) { return cell_distances[a] < cell_distances[b]; });
    for (int i = 0; i < 64; i++) for (size_t j = 0; j < min<size_t>(8, members[order[i]].size()); j++) query.nearest_rows.push_back(members[order[i]][j]);
    for (int filter = 0; filter < 12; filter++) {
      int kind = filter / 3, width = LIMIT * pow(SELECTIVITIES[filter % 3], kind == 3 ? .5 : 1); Case& one = query.cases[filter]; one.is_match.resize(row_count);
      uint32_t lower = kind == 1 ? 0 : clamp(int(kind ? (taxonomy + LIMIT / 2) % LIMIT : taxonomy) - width / 2, 0, LIMIT - width), span = kind == 1 ? LIMIT : width, price = kind % 2 ? width : LIMIT;
      vector<int> matches;
      for (size_t row = 0; row < row_count; row++) if ((taxonomies[row] - lower < span) & (prices[row] < price)) { matches.push_back(distances[row]), one.is_match[row] = true; if (matches.size() < 130000) one.seeds[0].push_back(row); }
      partial_sort(matches.begin(), matches.begin() + 100, matches.end()), one.bounds[0] = matches[9], one.bounds[1] = matches[99];
      for (int cell : order) if (one.seeds[1].size() < 130000) for (uint32_t row : members[cell]) if (one.is_match[row]) one.seeds[1].push_back(row);
    }
  }
  vector<Plan> plans;
  for (Plan next; scanf("%d %d %d %d %d %i", &next.uses_cells, &next.seed_count, &next.match_count, &next.bridge_count, &next.routing_count, &next.filter_mask) == 6;) {
    if (next.uses_cells >= 0) { plans.push_back(next); continue; }
    if (links.empty()) { links.resize(row_count); if (fread(links.data(), 128, row_count, fopen(getenv("GRAPH"), "r")) != row_count) return 1; }
    for (int filter = 0; filter < 12; filter++) for (Plan plan : plans) {
      if (!(plan.filter_mask >> filter & 1)) continue;
      double recall_10 = 0, recall_100 = 0, code_count = 0, expansion_count = 0;
#pragma omp parallel for schedule(dynamic) reduction(+ : recall_10, recall_100, code_count, expansion_count)
      for (Query& query : queries) {
        Case& one = query.cases[filter]; vector<bool> is_measured(row_count), is_routed(row_count); Frontier matches, bridges, routed;
        auto visit_row = [&](uint32_t row) {
          if (is_measured[row]) return;
          int distance = measure_row(query.values, row); is_measured[row] = true, code_count++;
          (one.is_match[row] ? matches : bridges).emplace(distance, row);
          if (one.is_match[row]) recall_10 += distance <= one.bounds[0], recall_100 += distance <= one.bounds[1];
        };
        auto visit_links = [&](uint32_t row, auto visit) { expansion_count++; for (uint32_t word : links[row]) if (word) visit(word - 1); };
        auto take_nearest = [](Frontier& frontier) { uint32_t row = frontier.top().second; frontier.pop(); return row; };
        auto visit_match = [&](uint32_t row) { if (one.is_match[row]) visit_row(row); };
        auto route_row = [&](uint32_t row) { if (!is_routed[row]) is_routed[row] = true, code_count += !one.is_match[row], routed.emplace(measure_row(query.values, row), row), visit_match(row); };
        auto& seeds = one.seeds[plan.uses_cells]; for_each_n(seeds.begin(), min<size_t>(plan.seed_count, seeds.size()), visit_row);
        if (plan.routing_count) for (uint32_t row : query.nearest_rows) route_row(row);
        for (int i = 0; i < plan.routing_count; i++) visit_links(take_nearest(routed), route_row);
        for (long i = 1, bridge_count = 0; i <= plan.match_count && !matches.empty(); i++) {
          visit_links(take_nearest(matches), [&](uint32_t row) {
            if (plan.bridge_count > 0 || one.is_match[row]) visit_row(row);
            else if (plan.bridge_count < 0 && !is_measured[row]) is_measured[row] = true, visit_links(row, visit_match);
          });
          for (; bridge_count < i * plan.bridge_count / plan.match_count && !bridges.empty(); bridge_count++) visit_links(take_nearest(bridges), visit_match);
        }
      }
      printf("%11s %.2f  %d %6d %4d %5d %5d: recall %.3f %.3f codes %6.0f expansions %5.0f\n", KINDS[filter / 3], SELECTIVITIES[filter % 3], plan.uses_cells, plan.seed_count, plan.match_count, plan.bridge_count,
             plan.routing_count, recall_10 / 10 / QUERY_COUNT, recall_100 / 100 / QUERY_COUNT, code_count / QUERY_COUNT, expansion_count / QUERY_COUNT);
    }
    plans.clear(), puts("end"), fflush(stdout);
  }
}
