#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "runtime/file_descriptor.h"

namespace tetherfs::runtime {

class SavedTable;

// Records in a shared memory file, which outlive the process that wrote them. If that is killed at
// any instruction, the next StateStore on the file has exactly the records of the last commit.
//
// Only one StateStore may use a file at a time, on one thread. See docs/takeover.md for the format.
class StateStore {
  struct Slot;
  struct Remover {
    void operator()(Slot* slot) const { store->remove_slot(*slot); }
    StateStore* store;
  };

 public:
  using RecordType = std::uint8_t;

  // Its destruction removes the record, as of the next commit. It must not outlive the store.
  class Record {
   public:
    Record() = default;

    [[nodiscard]] std::uint64_t get_key() const;
    // Aligned to 32 bytes. A change after the record's commit takes effect at once.
    [[nodiscard]] std::span<char> get_bytes() const;

   private:
    friend class StateStore;
    Record(StateStore& store, Slot& slot) : slot_(&slot, {&store}) {}

    std::unique_ptr<Slot, Remover> slot_;
  };

  // `file` is empty, or that of an earlier StateStore. Throws SetupError for any other content.
  explicit StateStore(FileDescriptor file);
  StateStore(const StateStore&) = delete;
  StateStore& operator=(const StateStore&) = delete;
  // Does not commit.
  ~StateStore();

  // Returns a number above the first 2^40 from the result of each earlier store on the file.
  [[nodiscard]] std::uint64_t get_first_number() const;

  // Returns the records that earlier stores have left, by ascending key. A second call returns
  // none.
  [[nodiscard]] std::vector<Record> take_records(RecordType type);
  // Returns those that take_records would, in any order.
  [[nodiscard]] std::span<const Record> peek_records(RecordType type) {
    return recovered_records_[type];
  }
  // The caller fills the bytes before the next commit. Aborts if the file cannot grow.
  [[nodiscard]] Record add_record(RecordType type, std::uint64_t key, std::size_t byte_count);
  // Includes the changed keys of each SavedTable. Makes no system call unless the file must grow.
  void commit();

  // Returns free memory to the kernel if much of it has been unused since the last call.
  void release_unused_memory();

 private:
  friend class SavedTable;
  struct Header;
  struct Unmapper {
    void operator()(char* address) const;
    std::size_t byte_count;
  };
  using Mapping = std::unique_ptr<char, Unmapper>;

  static constexpr std::size_t kSizeClassCount = 256;

  [[nodiscard]] Header& get_header() const;
  [[nodiscard]] Mapping map_range(std::uint64_t offset, std::size_t byte_count) const;
  void load_segments(std::uint64_t file_bytes);
  void recover_slots(const Mapping& segment);
  void add_segment(std::size_t min_capacity);
  void merge_free_slots();
  [[nodiscard]] Slot& allocate_slot(std::size_t min_capacity);
  void remove_slot(Slot& slot);
  void free_slot(Slot& slot);

  FileDescriptor file_;
  Mapping header_;
  std::vector<Mapping> segments_;
  std::uint64_t transaction_ = 0;  // The one after the last commit.
  std::array<std::vector<Slot*>, kSizeClassCount> free_lists_;
  std::size_t free_list_bytes_ = 0;
  std::size_t min_free_list_bytes_ = 0;             // Since release_unused_memory.
  std::multimap<std::size_t, Slot*> free_extents_;  // By capacity. Allocations split them.
  std::vector<Slot*> removed_slots_;                // Free after the next commit.
  std::vector<SavedTable*> changed_tables_;
  std::map<RecordType, std::vector<Record>> recovered_records_;
};

// Returns an empty file in memory, with FD_CLOEXEC. Throws std::system_error.
[[nodiscard]] FileDescriptor create_memory_file(const char* name);

}  // namespace tetherfs::runtime
