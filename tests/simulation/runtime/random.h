#pragma once

#include <cstdint>
#include <cstring>
#include <iterator>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "runtime/event_loop.h"

namespace tetherfs::simulation {

using runtime::Callback;
using runtime::Duration;

struct DurationRange {
  Duration min{};
  Duration max{};  // Inclusive.
};

// A seeded generator. It avoids the standard distributions, whose output differs between libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t generate_bits() { return engine_(); }

  std::string generate_bytes(std::size_t size) {
    std::vector<std::uint64_t> words(size / sizeof(std::uint64_t) + 1);
    for (std::uint64_t& word : words) word = engine_();
    std::string bytes(size, '\0');
    std::memcpy(bytes.data(), words.data(), size);
    return bytes;
  }

  // Returns a value in [0, bound).
  template <typename Integer>
  Integer generate_below(Integer bound) {
    return static_cast<Integer>(engine_() % static_cast<std::uint64_t>(bound));
  }

  // Returns a value in [min, max].
  template <typename Integer>
  Integer generate_between(Integer min, Integer max) {
    return min + generate_below<Integer>(max - min + 1);
  }

  Duration generate_duration(DurationRange range) {
    return Duration(generate_between(range.min.count(), range.max.count()));
  }

  // Returns true with `probability`.
  bool generate_bool(double probability) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }

  // `range` must not be empty.
  template <typename Range>
  auto& choose_element(Range& range) {
    return *std::next(std::begin(range), generate_below(std::ssize(range)));
  }

  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return choose_element(values);
  }

  template <typename T>
  void shuffle_elements(std::vector<T>& elements) {
    for (std::size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[generate_below(count)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tetherfs::simulation
