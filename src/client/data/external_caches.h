#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "client/extended_file.h"
#include "runtime/event_loop.h"

namespace tetherfs::client {

// The ExternalCaches of one client's Files of one object. It is used only on the client's event
// loop.
class ExternalCaches {
 public:
  struct Entry {
    ExternalCache cache;
    // All such caches are the kernel's page cache. They share their bytes and report each fill.
    bool is_page_cache = false;
    decltype(DescriptorOptions::on_change) on_change{};
    bool is_revoked = false;  // Its modified bytes are refused.
  };
  using Position = std::list<Entry>::iterator;

  enum class Action : std::uint8_t {
    kEvictAll,
    kWriteBack,  // Only of writable caches, as is the next.
    // Unlike kEvictAll, this ends needs_registration for the page cache until its next fill.
    kEvictWritable,
  };

  ExternalCaches(runtime::EventLoop& loop, std::uint64_t content_version)
      : loop_(loop), content_version_(content_version) {}

  [[nodiscard]] Position add_cache(Entry entry);
  void remove_cache(Position position);
  void revoke_caches();
  void revoke_cache(Position position);

  // Returns whether a writable cache may hold bytes.
  [[nodiscard]] bool may_be_modified() const;
  // Returns whether a writable cache may hold bytes now, or soon again. A revoked one counts only
  // if it is the page cache, and another descriptor has filled that since: its mappings then accept
  // stores again.
  [[nodiscard]] bool needs_registration() const;
  [[nodiscard]] bool has_revoked_cache() const { return revoked_count_ > 0; }
  // Returns whether run_action is in progress.
  [[nodiscard]] bool is_storing() const { return running_action_count_ > 0; }

  // Call the first before a wait for the registration, and the second before bytes enter the page
  // cache.
  void record_fill_request();
  void record_fill();
  // Returns false at `deadline`.
  Task<bool> run_action(Action action, runtime::MonotonicTime deadline);
  // Calls ExternalCache::refresh of one cache.
  Task<void> refresh_cache() const;

  // No cached byte is older than this version. It is empty if the caches may hold lost writes.
  [[nodiscard]] std::optional<std::uint64_t> get_content_version() const {
    return content_version_;
  }
  void set_content_version(std::uint64_t version) { content_version_ = version; }
  // The arguments are those of DescriptorOptions::on_change.
  void record_change(std::optional<std::uint64_t> previous_version, const Attributes& file);

 private:
  void update_counts(const Entry& entry, int difference);

  runtime::EventLoop& loop_;
  std::list<Entry> entries_;
  // Each writable cache counts in one of these three.
  int page_writer_count_ = 0;
  int private_writer_count_ = 0;
  int revoked_count_ = 0;
  int mappable_count_ = 0;  // The writable page caches, revoked or not.
  int running_action_count_ = 0;
  std::uint64_t fill_count_ = 0;
  bool has_pages_ = false;
  bool has_had_writable_pages_ = false;
  std::optional<std::uint64_t> content_version_;
};

}  // namespace tetherfs::client
