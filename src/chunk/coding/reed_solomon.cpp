#include "chunk/coding/reed_solomon.h"

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <numeric>
#include <utility>

#include <isa-l/erasure_code.h>

#include "base/check.h"
#include "protocol/stripe.h"

namespace tetherfs::chunk {
namespace {

using Matrix = std::vector<unsigned char>;  // In row-major order, with `data_count` columns.

constexpr std::size_t kTableBytesPerCoefficient = 32;

// ISA-L does not declare its inputs const.
unsigned char* get_buffer(std::string_view bytes) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  return reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
}

// Returns the matrix that maps `sources` to the fragments at `target_indexes`.
Matrix compute_coefficients(const proto::ErasureCode& code, const FragmentViews& sources,
                            std::span<const int> target_indexes) {
  const std::size_t column_count = code.data_count();
  const std::size_t row_count = protocol::get_fragment_count(code);
  Matrix generator(row_count * column_count);
  gf_gen_cauchy1_matrix(generator.data(), static_cast<int>(row_count),
                        static_cast<int>(column_count));
  const auto get_row = [&](int index) {
    return std::span(generator).subspan(index * column_count, column_count);
  };

  Matrix source_rows;
  for (const auto& [index, bytes] : sources) {
    std::ranges::copy(get_row(index), std::back_inserter(source_rows));
  }
  Matrix inverse(source_rows.size());
  check(gf_invert_matrix(source_rows.data(), inverse.data(), static_cast<int>(column_count)) == 0,
        "any data_count rows of the generator matrix are independent");

  Matrix coefficients;
  for (const int target_index : target_indexes) {
    for (std::size_t column = 0; column < column_count; ++column) {
      unsigned char& sum = coefficients.emplace_back();
      for (std::size_t row = 0; row < column_count; ++row) {
        sum ^= gf_mul(get_row(target_index)[row], inverse[row * column_count + column]);
      }
    }
  }
  return coefficients;
}

std::vector<std::string> split_into_fragments(std::vector<std::string> chunks,
                                              std::size_t fragment_count) {
  std::size_t byte_count = 0;
  for (const std::string& chunk : chunks) byte_count += chunk.size();
  const std::size_t fragment_length = (byte_count + fragment_count - 1) / fragment_count;
  std::vector<std::string> fragments(fragment_count);
  auto fragment = fragments.begin();
  for (std::string& chunk : chunks) {
    if (fragment->empty() && chunk.size() == fragment_length) {
      *fragment++ = std::move(chunk);
      continue;
    }
    const std::string bytes = std::move(chunk);
    for (std::string_view rest = bytes; !rest.empty();) {
      const std::string_view part = rest.substr(0, fragment_length - fragment->size());
      fragment->reserve(fragment_length);
      fragment->append(part);
      rest.remove_prefix(part.size());
      if (fragment->size() == fragment_length) ++fragment;
    }
  }
  for (; fragment != fragments.end(); ++fragment) fragment->resize(fragment_length);
  return fragments;
}

std::vector<int> list_indexes(std::uint32_t first_index, std::uint32_t index_count) {
  std::vector<int> indexes(index_count);
  std::iota(indexes.begin(), indexes.end(), first_index);
  return indexes;
}

FragmentViews select_fragments(const std::vector<std::string>& fragments,
                               const std::vector<int>& indexes) {
  FragmentViews views;
  for (const int index : indexes) views[index] = fragments[index];
  return views;
}

}  // namespace

std::vector<std::string> compute_fragments(const proto::ErasureCode& code,
                                           const FragmentViews& sources,
                                           std::span<const int> target_indexes) {
  check(sources.size() == code.data_count(), "a decoder has data_count sources");
  const std::size_t length = sources.begin()->second.size();
  std::vector<unsigned char*> inputs;
  for (const auto& [index, bytes] : sources) {
    check(bytes.size() == length, "the sources of a decoder have equal lengths");
    inputs.push_back(get_buffer(bytes));
  }
  std::vector<std::string> targets(target_indexes.size());
  std::vector<unsigned char*> outputs;
  for (std::string& target : targets) {
    target.resize(length);
    outputs.push_back(get_buffer(target));
  }

  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(outputs.size());
  Matrix coefficients = compute_coefficients(code, sources, target_indexes);
  std::vector<unsigned char> tables(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(input_count, output_count, coefficients.data(), tables.data());
  ec_encode_data(static_cast<int>(length), input_count, output_count, tables.data(), inputs.data(),
                 outputs.data());
  return targets;
}

std::vector<std::string> encode_stripe(const proto::ErasureCode& code,
                                       std::vector<std::string> chunks) {
  std::vector<std::string> fragments = split_into_fragments(std::move(chunks), code.data_count());
  std::ranges::move(
      compute_fragments(code, select_fragments(fragments, list_indexes(0, code.data_count())),
                        list_indexes(code.data_count(), code.parity_count())),
      std::back_inserter(fragments));

  // The first fragment depends on every byte of the last `data_count` fragments.
  const FragmentViews last_fragments =
      select_fragments(fragments, list_indexes(code.parity_count(), code.data_count()));
  check(compute_fragments(code, last_fragments, list_indexes(0, 1)).front() == fragments.front(),
        "decoding a new stripe gives its data");
  return fragments;
}

}  // namespace tetherfs::chunk
