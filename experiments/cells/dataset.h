// Vectors of the `text` distribution of the load generator at 128 dimensions, in 8 bits, and k-means cells over them.
#include <immintrin.h>
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <numeric>
#include <random>
#include <vector>
using namespace std;
constexpr int DIMENSION = 128, QUERY_COUNT = 100, COARSE_COUNT = 512, PROBED_COARSE_COUNT = 6, LIMIT = 1000000;
constexpr float SCALE = 320;
using Vector = array<int8_t, DIMENSION>;
uint64_t mix_bits(uint64_t x) { x += 0x9e3779b97f4a7c15; x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; x = (x ^ x >> 27) * 0x94d049bb133111eb; return x ^ x >> 31; }
uint64_t hash_values(uint64_t a, uint64_t b, uint64_t c = 0) { return mix_bits(mix_bits(mix_bits(a) + b) + c); }
struct Random { uint64_t state; uint64_t draw_bits() { return mix_bits(state++); } float draw_uniform() { return (draw_bits() >> 40) / float(1 << 24); } };
uint32_t compute_zipf_rank(float uniform, uint32_t count) { return min<uint32_t>(powf(count + 1, uniform), count) - 1; }
float concepts[8192][DIMENSION];
vector<uint32_t> category_ends;
Vector generate_vector(uint32_t row, bool is_query, uint32_t taxonomy) {
  float sum[DIMENSION] = {};
  auto add_concept = [&](uint64_t hash, float weight) { if (hash >> 63) weight = -weight; for (int i = 0; i < DIMENSION; i++) sum[i] += weight * concepts[hash % 8192][i]; };
  uint32_t category = upper_bound(category_ends.begin(), category_ends.end(), taxonomy) - category_ends.begin(), domain = category / 16;
  add_concept(hash_values(2, domain), .55), add_concept(hash_values(3, category), .48), add_concept(hash_values(0, 0), is_query ? .34 : .48), add_concept(hash_values(1, 0), is_query * .3);
  Random random{hash_values(9, row, is_query)};
  auto draw_word = [&](Random& source) {
    float uniform = source.draw_uniform(), emphasis = source.draw_uniform();
    return pair<uint32_t, float>(source.draw_uniform() < .78 ? hash_values(7, domain, compute_zipf_rank(uniform, 300)) % 200000 : compute_zipf_rank(uniform, 200000), emphasis);
  };
  float edit_probability = !is_query && random.draw_uniform() < .3 ? random.draw_uniform() * .8 : 1;
  Random template_random{hash_values(category + 100, compute_zipf_rank(random.draw_uniform(), 30), row >> 18)};
  for (int i = 0; i < (is_query ? 4 : 12); i++) {
    auto word = edit_probability < 1 ? draw_word(template_random) : pair<uint32_t, float>();
    if (random.draw_uniform() < edit_probability) word = draw_word(random);
    add_concept(hash_values(6, word.first), powf(i + 1, -.75) * (.4 + .8 * word.second));
  }
  for (int i = 0; i < 4; i++) add_concept(random.draw_bits(), is_query ? .335 : .165);
  float scale = SCALE / sqrtf(inner_product(sum, sum + DIMENSION, sum, 0.f)); Vector result;
  for (int i = 0; i < DIMENSION; i++) result[i] = clamp(rintf(sum[i] * scale), -127.f, 127.f);
  return result;
}
// Up to 16 vectors, interleaved by groups of four elements.
struct Block {
  __m512i words[DIMENSION / 4], norms;
  Block(const Vector* vectors, int count) {
    for (int lane = 0; lane < 16; lane++) {
      const Vector& source = vectors[min(lane, count - 1)]; int norm = lane < count ? 0 : 1 << 28;
      for (int i = 0; i < DIMENSION; i++) ((uint8_t*)&words[i / 4])[lane * 4 + i % 4] = source[i] + 128, norm += source[i] * source[i];
      memcpy((char*)&norms + 4 * lane, &norm, 4);
    }
  }
  // The squared distances, less a constant of `query`.
  __m512i measure_distances(const Vector& query) const {
    __m512i sums[4] = {};
    for (int i = 0; i < DIMENSION / 4; i++) { int quad; memcpy(&quad, &query[4 * i], 4); sums[i % 4] = _mm512_dpbusd_epi32(sums[i % 4], words[i], _mm512_set1_epi32(quad)); }
    return _mm512_sub_epi32(norms, _mm512_slli_epi32(_mm512_add_epi32(_mm512_add_epi32(sums[0], sums[1]), _mm512_add_epi32(sums[2], sums[3])), 1));
  }
};
vector<Block> create_blocks(const vector<Vector>& vectors) {
  vector<Block> blocks;
  for (size_t i = 0; i < vectors.size(); i += 16) blocks.emplace_back(&vectors[i], min<size_t>(16, vectors.size() - i));
  return blocks;
}
void find_nearest(const vector<Block>& blocks, int first, int end, const Vector& query, pair<int, int>& best) {
  for (int index = first; index < end; index++) {
    __m512i distances = blocks[index].measure_distances(query);
    if (!_mm512_cmplt_epi32_mask(distances, _mm512_set1_epi32(best.first))) continue;
    int least = _mm512_reduce_min_epi32(distances);
    best = {least, 16 * index + __builtin_ctz(_mm512_cmpeq_epi32_mask(distances, _mm512_set1_epi32(least)))};
  }
}
vector<Vector> base;
template <class Assign> void run_lloyd_step(vector<Vector>& centroids, vector<uint32_t>& cells, size_t row_count, Assign assign_row) {
  auto blocks = create_blocks(centroids);
#pragma omp parallel for schedule(dynamic, 4096)
  for (size_t row = 0; row < row_count; row++) { pair<int, int> best{INT32_MAX, 0}; assign_row(blocks, row, best); cells[row] = best.second; }
  vector<array<int, DIMENSION + 1>> sums(centroids.size());
  for (size_t row = 0; row < row_count; row++) { auto& sum = sums[cells[row]]; sum[DIMENSION]++; for (int i = 0; i < DIMENSION; i++) sum[i] += base[row][i]; }
  for (size_t cell = 0; cell < sums.size(); cell++) for (int i = 0; i < DIMENSION && sums[cell][DIMENSION]; i++) centroids[cell][i] = rintf(float(sums[cell][i]) / sums[cell][DIMENSION]);
}
vector<uint32_t> taxonomies, prices;
void generate_rows(size_t row_count) {
  mt19937 engine; normal_distribution<float> normal;
  for (auto& row : concepts) {
    for (int i = 0; i < DIMENSION; i++) row[i] = normal(engine) * sqrt(pow(i + 1, -.44) * exp(-(i + 1) / 215.));
    for (int step = 1; step < DIMENSION; step *= 2) for (int i = 0; i < DIMENSION; i++) if (!(i & step)) { float first = row[i]; row[i] += row[i + step], row[i + step] = first - row[i + step]; }
    float norm = sqrtf(inner_product(row, row + DIMENSION, row, 0.f)); for (float& value : row) value /= norm;
  }
  vector<double> weights; for (int i = 1; i <= 4096; i++) weights.push_back(pow(i, -.7));
  partial_sum(weights.begin(), weights.end(), weights.begin());
  for (double weight : weights) category_ends.push_back(weight / weights.back() * LIMIT);
  base.resize(row_count), taxonomies.resize(row_count), prices.resize(row_count);
#pragma omp parallel for schedule(dynamic, 4096)
  for (size_t row = 0; row < row_count; row++) prices[row] = hash_values(11, row) % LIMIT, base[row] = generate_vector(row, false, taxonomies[row] = hash_values(10, row) % LIMIT);
}
vector<vector<uint32_t>> assignments;
vector<vector<Block>> centroid_blocks;
// Adds one clustering for each cell count from `arguments[2]` on.
void cluster_rows(int argument_count, char** arguments) {
  size_t row_count = base.size(); vector<uint32_t> coarse_cells(row_count);
  vector<Vector> coarse(base.begin(), base.begin() + COARSE_COUNT); size_t sample_count = min<size_t>(row_count, 1000000);
  for (int i = 0; i < 6; i++) run_lloyd_step(coarse, coarse_cells, sample_count, [&](auto& blocks, size_t row, auto& best) { find_nearest(blocks, 0, blocks.size(), base[row], best); });
  vector<array<uint16_t, PROBED_COARSE_COUNT>> near_coarse(row_count); auto coarse_blocks = create_blocks(coarse);
#pragma omp parallel for schedule(dynamic, 4096)
  for (size_t row = 0; row < row_count; row++) {
    __m512i least = _mm512_set1_epi32(INT32_MAX); int keys[16];
    for (int i = 0; i < COARSE_COUNT / 16; i++) least = _mm512_min_epi32(least, _mm512_add_epi32(_mm512_slli_epi32(coarse_blocks[i].measure_distances(base[row]), 9), _mm512_set1_epi32(16 * i)));
    _mm512_storeu_si512(keys, least); for (int i = 0; i < 16; i++) keys[i] += i;
    sort(keys, keys + 16); for (int i = 0; i < PROBED_COARSE_COUNT; i++) near_coarse[row][i] = keys[i] & 511;
  }
  for (int argument = 2; argument < argument_count; argument++) {
    vector<Vector> centroids; vector<int> starts{0}; vector<vector<uint32_t>> members(COARSE_COUNT); auto& cells = assignments.emplace_back(row_count);
    for (size_t row = 0; row < sample_count; row++) members[coarse_cells[row]].push_back(row);
    for (auto& rows : members) {
      size_t count = 16 * max(1., round(rows.size() * atof(arguments[argument]) / sample_count / 16));
      for (size_t i = 0; i < count && !rows.empty(); i++) centroids.push_back(base[rows[i * rows.size() / count]]);
      starts.push_back(centroids.size() / 16);
    }
    for (size_t count : {row_count / 10, row_count / 10, row_count / 5, row_count / 3, row_count})
      run_lloyd_step(centroids, cells, count, [&](auto& blocks, size_t row, auto& best) { for (int index : near_coarse[row]) find_nearest(blocks, starts[index], starts[index + 1], base[row], best); });
    centroid_blocks.push_back(create_blocks(centroids));
  }
}
