#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace tetherfs::mount {

// The messages for the FUSE device that cancel all attribute timeouts. They are in shared memory,
// so a child process sees later changes.
class InvalidationList {
 public:
  static constexpr std::size_t kSlotCount = 1000;

  InvalidationList();
  InvalidationList(const InvalidationList&) = delete;
  InvalidationList& operator=(const InvalidationList&) = delete;
  ~InvalidationList();

  // `node` is 0 for an unused slot.
  void set_node(std::size_t slot, std::uint64_t node);
  [[nodiscard]] std::span<const std::byte> get_message(std::size_t slot) const;
  void write_messages(int device) const;

 private:
  struct Message;

  [[nodiscard]] std::span<Message> get_messages() const;

  void* memory_;
};

}  // namespace tetherfs::mount
