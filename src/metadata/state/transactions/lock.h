#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "protocol/transaction.pb.h"
#include "tetherfs/types.h"

namespace tetherfs::metadata {

// The part of an object that an intent changes or that a request depends on. Two locks conflict if
// they are equal, or if they name the same object and one of them has Scope::kObject. Changes to
// different entries of a directory do not conflict, because their effects on its record commute.
struct Lock {
  enum class Scope : std::uint8_t {
    kObject,  // Everything: attributes, content, links and all entries.
    kLinks,   // The object's names.
    kEntry,   // The directory's entry `name`, present or absent.
  };

  ObjectId object{};
  Scope scope = Scope::kObject;
  std::string name;

  auto operator<=>(const Lock&) const = default;
};

// The wait-die order. The lower value is the older request.
struct Priority {
  std::int64_t time = 0;
  std::uint64_t tiebreaker = 0;

  auto operator<=>(const Priority&) const = default;
};

inline void encode(Priority priority, proto::Priority& message) {
  message.set_time(priority.time);
  message.set_tiebreaker(priority.tiebreaker);
}

[[nodiscard]] inline Priority decode(const proto::Priority& message) {
  return {message.time(), message.tiebreaker()};
}

// Values by lock, searchable by conflict.
template <typename Value>
class LockIndex {
 public:
  using Position = std::multimap<Lock, Value>::iterator;

  Position insert(Lock lock, Value value) {
    return values_.emplace(std::move(lock), std::move(value));
  }
  // Returns a value of `lock`. Inserts an empty one if it has none.
  Position find_or_insert(const Lock& lock) {
    const auto position = values_.find(lock);
    return position != values_.end() ? position : insert(lock, {});
  }
  void erase(Position position) { values_.erase(position); }
  // Erases the value at `position` and returns its lock.
  Lock take_lock(Position position) { return std::move(values_.extract(position).key()); }
  [[nodiscard]] bool is_empty() const { return values_.empty(); }
  void clear() { values_.clear(); }
  [[nodiscard]] auto begin() const { return values_.begin(); }
  [[nodiscard]] auto find(const Lock& lock) const { return values_.find(lock); }
  // Returns the position of the first lock on `object` or on an object with a higher id.
  [[nodiscard]] auto find_first(ObjectId object) const {
    return values_.lower_bound({object, Lock::Scope::kObject, {}});
  }
  [[nodiscard]] auto end() const { return values_.end(); }

  // Calls `predicate` on the values whose lock conflicts with `lock`, until it returns true.
  template <typename Predicate>
  bool has_conflict(const Lock& lock, const Predicate& predicate) const {
    const auto is_conflict = [&](auto position) {
      if (position == values_.end() || position->first.object != lock.object) return false;
      return lock.scope == Lock::Scope::kObject || position->first.scope == Lock::Scope::kObject ||
             position->first == lock;
    };
    // Locks on the whole object sort first.
    auto position = find_first(lock.object);
    for (; is_conflict(position); ++position) {
      if (predicate(position->second)) return true;
    }
    if (position == values_.end() || position->first.object != lock.object) return false;
    if (position->first > lock) return false;
    for (position = values_.lower_bound(lock); is_conflict(position); ++position) {
      if (predicate(position->second)) return true;
    }
    return false;
  }

 private:
  std::multimap<Lock, Value> values_;
};

}  // namespace tetherfs::metadata
