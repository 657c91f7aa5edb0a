#pragma once

#include <array>
#include <cstddef>

#include <google/protobuf/arena.h>

namespace tetherfs::metadata {

// Owns short-lived messages, and allocates nothing for the first few.
class SmallArena {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  SmallArena() : arena_(initial_block_.data(), initial_block_.size()) {}

  template <typename Message>
  [[nodiscard]] Message& create_message() {
    return *google::protobuf::Arena::CreateMessage<Message>(&arena_);
  }

  void destroy_messages() { arena_.Reset(); }

 private:
  alignas(std::max_align_t) std::array<char, 2048> initial_block_;
  google::protobuf::Arena arena_;
};

// Returns the argument for an unsafe_arena_set_allocated setter, which then refers to `message`
// without a copy. The parent must be in an arena, and must not change that field's value.
template <typename Message>
[[nodiscard]] Message* borrow_message(const Message& message) {
  return const_cast<Message*>(&message);  // NOLINT(cppcoreguidelines-pro-type-const-cast)
}

}  // namespace tetherfs::metadata
