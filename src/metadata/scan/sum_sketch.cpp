#include "metadata/scan/sum_sketch.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/hash_fields.h"
#include "base/ids.h"

namespace tetherfs::metadata {
namespace {

constexpr int kNumbersPerCell = 4;
constexpr int kHashBitsPerRow = 21;

// Returns the factor below 2^32 by which `sum` gives `product`, modulo 2^64.
std::optional<std::uint64_t> find_factor(std::uint64_t product, std::uint64_t sum) {
  const int shift = std::countr_zero(sum);
  if (shift > 32) return std::nullopt;
  const std::uint64_t odd_sum = sum >> shift;
  // Each step of Newton's method doubles the correct bits, of which there are 3 at first.
  std::uint64_t inverse = odd_sum;
  for (int step = 0; step < 5; ++step) inverse *= 2 - odd_sum * inverse;
  const auto factor = static_cast<std::uint32_t>((product >> shift) * inverse);
  if (factor * sum != product) return std::nullopt;
  return factor;
}

}  // namespace

void SumSketch::add_term(ObjectId object, std::uint64_t term) {
  if (cells_.empty()) cells_.resize(kRowCount * width_);
  for (const std::size_t index : get_cell_indexes(object)) {
    Cell& cell = cells_[index];
    cell.sum += term;
    cell.lower_product += term * static_cast<std::uint32_t>(object);
    cell.upper_product += term * (to_underlying(object) >> 32);
  }
}

void SumSketch::encode_cells(Numbers& numbers) const {
  for (std::size_t index = 0; index < cells_.size(); ++index) {
    const Cell& cell = cells_[index];
    if (cell == Cell()) continue;
    for (const std::uint64_t number : {index, cell.sum, cell.lower_product, cell.upper_product}) {
      numbers.Add(number);
    }
  }
}

bool SumSketch::add_cells(const Numbers& numbers) {
  if (numbers.size() % kNumbersPerCell != 0) return false;
  for (int offset = 0; offset < numbers.size(); offset += kNumbersPerCell) {
    cells_.resize(kRowCount * width_);
    if (numbers[offset] >= cells_.size()) return false;
    Cell& cell = cells_[numbers[offset]];
    cell.sum += numbers[offset + 1];
    cell.lower_product += numbers[offset + 2];
    cell.upper_product += numbers[offset + 3];
  }
  return true;
}

std::optional<std::vector<ObjectId>> SumSketch::list_nonzero_objects() && {
  std::vector<ObjectId> objects;
  std::vector<std::size_t> pending_indexes(cells_.size());
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  while (!pending_indexes.empty() && objects.size() < cells_.size()) {
    const std::size_t index = pending_indexes.back();
    pending_indexes.pop_back();
    const std::optional<ObjectId> object = find_only_object(index);
    if (!object) continue;
    objects.push_back(*object);
    add_term(*object, -cells_[index].sum);
    for (const std::size_t other : get_cell_indexes(*object)) pending_indexes.push_back(other);
  }
  if (std::ranges::any_of(cells_, [](const Cell& cell) { return cell != Cell(); })) {
    return std::nullopt;
  }
  std::ranges::sort(objects);
  return objects;
}

std::array<std::size_t, SumSketch::kRowCount> SumSketch::get_cell_indexes(ObjectId object) const {
  std::array<std::size_t, kRowCount> indexes{};
  std::uint64_t hash = hash_fields({}, object);
  for (std::size_t row = 0; row < kRowCount; ++row, hash >>= kHashBitsPerRow) {
    indexes[row] = row * width_ + (hash % (1U << kHashBitsPerRow) * width_ >> kHashBitsPerRow);
  }
  return indexes;
}

std::optional<ObjectId> SumSketch::find_only_object(std::size_t index) const {
  const Cell& cell = cells_[index];
  const std::optional<std::uint64_t> lower_bits = find_factor(cell.lower_product, cell.sum);
  const std::optional<std::uint64_t> upper_bits = find_factor(cell.upper_product, cell.sum);
  if (!lower_bits || !upper_bits) return std::nullopt;
  const ObjectId object{*upper_bits << 32 | *lower_bits};
  if (get_cell_indexes(object)[index / width_] != index) return std::nullopt;
  return object;
}

}  // namespace tetherfs::metadata
