#include "bench/lock_handoff/lock_handoff.h"

#include <atomic>

#include "bench/checks.h"
#include "runtime/timer.h"

namespace tetherfs::bench {
namespace {

constexpr std::chrono::microseconds kHoldTime{100};

struct SharedFile {
  Directory directory;
  Location location{&directory, "lock"};
  ObjectId id{};
  std::atomic<int> holder_count = 0;
};

class LockHandoffClient final : public WorkloadClient {
 public:
  LockHandoffClient(Backend& backend, SharedFile& file, LockOwner owner)
      : backend_(backend), library_(*backend.get_library()), file_(file), owner_(owner) {}

  Task<void> prepare() override {
    expect_success(file_.location, co_await backend_.get_status(file_.location));
  }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    return {.name = "lock_and_unlock", .task = lock_and_unlock(), .is_mutation = true};
  }

 private:
  Task<void> lock_and_unlock() {
    co_await set_lock(LockMode::kExclusive);
    const int holder_count = ++file_.holder_count;
    co_await runtime::sleep_for(library_.get_loop(), kHoldTime);
    --file_.holder_count;
    co_await set_lock(LockMode::kUnlocked);
    if (holder_count > 1) {
      throw Violation(file_.location.get_path(), "{} owners hold the exclusive lock", holder_count);
    }
  }

  Task<void> set_lock(LockMode mode) {
    expect_success(file_.location,
                   co_await library_.get_client().set_lock(library_.get_context(), file_.id, owner_,
                                                           {.mode = mode}, OnLockConflict::kWait));
  }

  Backend& backend_;
  Library& library_;
  SharedFile& file_;
  LockOwner owner_;
};

class LockHandoffWorkload final : public Workload {
 public:
  void preload(ClientPool& pool, const Directory& root) override {
    file_.directory = root;
    pool.run_pipelined(
        1, [this](Backend& backend, std::size_t /*index*/) { return create_file(backend); });
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<LockHandoffClient>(*context.backend, file_,
                                               LockOwner{.token = context.index});
  }

 private:
  Task<void> create_file(Backend& backend) {
    file_.id = co_await create_empty_file(backend, file_.location);
  }

  SharedFile file_;
};

}  // namespace

std::unique_ptr<Workload> create_lock_handoff_workload(const WorkloadOptions& /*options*/) {
  return std::make_unique<LockHandoffWorkload>();
}

}  // namespace tetherfs::bench
