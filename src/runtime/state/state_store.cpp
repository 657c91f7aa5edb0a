#include "runtime/state/state_store.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "runtime/state/saved_table.h"
#include "tetherfs/result.h"

namespace tetherfs::runtime {
namespace {

constexpr std::uint64_t kMagicNumber = 0x3145'5441'5453'4654;  // "TFSTATE1"
// A multiple of every page size. The header has this size, and each segment a multiple of it.
constexpr std::size_t kMappingAlignment = std::size_t{64} << 10;
constexpr std::size_t kMinSegmentBytes = std::size_t{32} << 20;
constexpr std::size_t kMaxRecordBytes = std::size_t{1} << 30;
constexpr std::size_t kMaxUnusedBytes = std::size_t{8} << 20;
// Beyond this, the free slots of other size classes are merged before new memory is used.
constexpr std::size_t kMaxFreeListBytes = std::size_t{64} << 20;
constexpr int kUnitShift = 5;
// Each capacity is a multiple of it. A segment starts with one unit, which holds its size.
constexpr std::size_t kUnitBytes = std::size_t{1} << kUnitShift;
constexpr int kNumberBitsPerGeneration = 40;
constexpr int kTypeBits = 8;
constexpr std::uint64_t kNotRemoved = UINT64_MAX;

struct SizeClass {
  std::size_t index = 0;
  std::size_t capacity = 0;
};

// There are four classes between consecutive powers of two.
SizeClass find_size_class(std::size_t min_capacity) {
  const int shift = std::max(kUnitShift, static_cast<int>(std::bit_width(min_capacity - 1)) - 3);
  const std::size_t multiple = ((min_capacity - 1) >> shift) + 1;
  return {static_cast<std::size_t>(shift) * 8 + multiple, multiple << shift};
}

// One store, in program order. A reader starts only after the writer has exited, so the processor
// needs no fence.
template <typename T>
void store_in_order(T& field, std::type_identity_t<T> value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(field).store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

void require_valid_file(bool condition) {
  if (!condition) throw SetupError("the saved state is corrupt or has an unknown format");
}

void release_pages(void* address, std::size_t byte_count) {
  const auto page_bytes = static_cast<std::size_t>(getpagesize());
  if (std::align(page_bytes, page_bytes, address, byte_count) != nullptr)
    madvise(address, byte_count / page_bytes * page_bytes, MADV_REMOVE);
}

}  // namespace

struct StateStore::Header {
  std::uint64_t magic_number;
  std::uint64_t committed_transaction;
  std::uint64_t generation;  // The number of earlier stores.
  std::uint64_t end_offset;  // Of the last segment.
};

// A slot of zeros is free.
struct StateStore::Slot {
  [[nodiscard]] static Slot* get_first(const Mapping& segment) {
    return reinterpret_cast<Slot*>(segment.get()) + 1;
  }
  [[nodiscard]] static Slot* get_end(const Mapping& segment) {
    return reinterpret_cast<Slot*>(segment.get() + segment.get_deleter().byte_count);
  }
  [[nodiscard]] Slot* get_next() { return this + capacity / kUnitBytes; }

  std::uint32_t capacity;  // Includes these fields.
  std::uint32_t byte_count;
  std::uint64_t key;
  std::uint64_t addition;  // The transaction, followed by kTypeBits with the RecordType.
  std::uint64_t removing_transaction;
};

std::uint64_t StateStore::Record::get_key() const { return slot_->key; }

std::span<char> StateStore::Record::get_bytes() const {
  return {reinterpret_cast<char*>(slot_.get() + 1), slot_->byte_count};
}

void StateStore::Unmapper::operator()(char* address) const { munmap(address, byte_count); }

StateStore::StateStore(FileDescriptor file) : file_(std::move(file)) {
  static_assert(sizeof(Slot) == kUnitBytes);
  struct stat status{};
  require_valid_file(fstat(file_.get(), &status) == 0);
  const auto file_bytes = static_cast<std::uint64_t>(status.st_size);
  require_valid_file(file_bytes == 0 ? ftruncate(file_.get(), kMappingAlignment) == 0
                                     : file_bytes >= kMappingAlignment);
  header_ = map_range(0, kMappingAlignment);
  Header& header = get_header();
  if (file_bytes == 0) header = {kMagicNumber, 0, 0, kMappingAlignment};
  require_valid_file(header.magic_number == kMagicNumber);
  transaction_ = header.committed_transaction + 1;
  if (file_bytes == 0) return;
  store_in_order(header.generation, header.generation + 1);
  load_segments(file_bytes);
  merge_free_slots();
}

StateStore::~StateStore() = default;

std::uint64_t StateStore::get_first_number() const {
  return get_header().generation << kNumberBitsPerGeneration;
}

std::vector<StateStore::Record> StateStore::take_records(RecordType type) {
  std::vector<Record> records = std::move(recovered_records_[type]);
  recovered_records_.erase(type);
  std::ranges::sort(records, {}, &Record::get_key);
  return records;
}

StateStore::Record StateStore::add_record(RecordType type, std::uint64_t key,
                                          std::size_t byte_count) {
  check(byte_count <= kMaxRecordBytes, "a saved record has at most kMaxRecordBytes");
  Slot& slot = allocate_slot(sizeof(Slot) + byte_count);
  slot.byte_count = static_cast<std::uint32_t>(byte_count);
  slot.key = key;
  slot.addition = transaction_ << kTypeBits | type;
  store_in_order(slot.removing_transaction, kNotRemoved);
  return {*this, slot};
}

void StateStore::commit() {
  for (SavedTable* table : changed_tables_) table->save_changes();
  changed_tables_.clear();
  store_in_order(get_header().committed_transaction, transaction_++);
  for (Slot* slot : removed_slots_) free_slot(*slot);
  removed_slots_.clear();
}

void StateStore::release_unused_memory() {
  if (min_free_list_bytes_ > kMaxUnusedBytes) merge_free_slots();
  min_free_list_bytes_ = free_list_bytes_;
}

StateStore::Header& StateStore::get_header() const {
  return *reinterpret_cast<Header*>(header_.get());
}

StateStore::Mapping StateStore::map_range(std::uint64_t offset, std::size_t byte_count) const {
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(),
                       static_cast<off_t>(offset));
  if (address == MAP_FAILED) abort_process("cannot map the saved state: out of memory");
  return {static_cast<char*>(address), {byte_count}};
}

void StateStore::load_segments(std::uint64_t file_bytes) {
  const std::uint64_t end_offset = get_header().end_offset;
  require_valid_file(end_offset <= file_bytes);
  for (std::uint64_t offset = kMappingAlignment, size = 0; offset < end_offset; offset += size) {
    require_valid_file(pread(file_.get(), &size, sizeof size, static_cast<off_t>(offset)) ==
                           sizeof size &&
                       size > 0 && size % kMappingAlignment == 0 && size <= end_offset - offset);
    recover_slots(segments_.emplace_back(map_range(offset, size)));
  }
}

// Rolls the uncommitted transaction back. A kill may interrupt that too.
void StateStore::recover_slots(const Mapping& segment) {
  Slot* const end = Slot::get_end(segment);
  for (Slot* slot = Slot::get_first(segment); slot != end; slot = slot->get_next()) {
    require_valid_file(slot->capacity > 0 && slot->capacity % kUnitBytes == 0 &&
                       std::cmp_less_equal(slot->capacity / kUnitBytes, end - slot));
    if (slot->removing_transaction < transaction_) continue;
    const bool is_committed = slot->addition >> kTypeBits < transaction_;
    store_in_order(slot->removing_transaction, is_committed ? kNotRemoved : 0);
    if (!is_committed) continue;
    require_valid_file(slot->byte_count <= slot->capacity - sizeof(Slot));
    recovered_records_[static_cast<RecordType>(slot->addition)].push_back({*this, *slot});
  }
}

void StateStore::add_segment(std::size_t min_capacity) {
  const std::uint64_t offset = get_header().end_offset;
  const std::size_t size = std::max(kMinSegmentBytes, std::bit_ceil(min_capacity + kUnitBytes));
  if (ftruncate(file_.get(), static_cast<off_t>(offset + size)) != 0)
    abort_process("cannot extend the file of the saved state");
  const Mapping& segment = segments_.emplace_back(map_range(offset, size));
  *reinterpret_cast<std::uint64_t*>(segment.get()) = size;
  Slot* extent = Slot::get_first(segment);
  *extent = {.capacity = static_cast<std::uint32_t>(size - kUnitBytes)};
  store_in_order(get_header().end_offset, offset + size);
  free_extents_.emplace(extent->capacity, extent);
}

void StateStore::merge_free_slots() {
  free_lists_ = {};
  free_list_bytes_ = min_free_list_bytes_ = 0;
  free_extents_.clear();
  for (const Mapping& segment : segments_) {
    Slot* const end = Slot::get_end(segment);
    const auto is_free = [&](const Slot* slot) {
      return slot != end && slot->removing_transaction < transaction_;
    };
    for (Slot* slot = Slot::get_first(segment); slot != end; slot = slot->get_next()) {
      if (!is_free(slot)) continue;
      while (is_free(slot->get_next()))
        store_in_order(slot->capacity, slot->capacity + slot->get_next()->capacity);
      release_pages(slot + 1, slot->capacity - sizeof(Slot));
      free_extents_.emplace(slot->capacity, slot);
    }
  }
}

StateStore::Slot& StateStore::allocate_slot(std::size_t min_capacity) {
  const auto [index, capacity] = find_size_class(min_capacity);
  if (std::vector<Slot*>& free_list = free_lists_[index]; !free_list.empty()) {
    Slot* slot = free_list.back();
    free_list.pop_back();
    free_list_bytes_ -= capacity;
    min_free_list_bytes_ = std::min(min_free_list_bytes_, free_list_bytes_);
    return *slot;
  }
  if (free_list_bytes_ > kMaxFreeListBytes) merge_free_slots();
  if (free_extents_.lower_bound(capacity) == free_extents_.end()) add_segment(capacity);
  Slot* slot = free_extents_.extract(free_extents_.lower_bound(capacity)).mapped();
  if (slot->capacity > capacity) {
    Slot* remainder = slot + capacity / kUnitBytes;
    *remainder = {.capacity = static_cast<std::uint32_t>(slot->capacity - capacity)};
    store_in_order(slot->capacity, static_cast<std::uint32_t>(capacity));
    free_extents_.emplace(remainder->capacity, remainder);
  }
  return *slot;
}

void StateStore::remove_slot(Slot& slot) {
  store_in_order(slot.removing_transaction, transaction_);
  removed_slots_.push_back(&slot);
}

void StateStore::free_slot(Slot& slot) {
  free_lists_[find_size_class(slot.capacity).index].push_back(&slot);
  free_list_bytes_ += slot.capacity;
}

FileDescriptor create_memory_file(const char* name) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC));
  if (!file.is_open()) throw std::system_error(errno, std::generic_category(), "memfd_create");
  return file;
}

}  // namespace tetherfs::runtime
