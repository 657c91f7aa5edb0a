#include "base/probe.h"

#include <utility>

namespace tetherfs {

namespace {

// Written only during static initialization.
constinit const Probe* first_probe = nullptr;

}  // namespace

Probe::Probe(std::string_view name) noexcept
    : name_(name), next_(std::exchange(first_probe, this)) {}

std::map<std::string, std::uint64_t> Probe::get_hit_counts() {
  std::map<std::string, std::uint64_t> hit_counts;
  for (const Probe* probe = first_probe; probe != nullptr; probe = probe->next_) {
    hit_counts.emplace(probe->name_, probe->hit_count_.load(std::memory_order_relaxed));
  }
  return hit_counts;
}

}  // namespace tetherfs
