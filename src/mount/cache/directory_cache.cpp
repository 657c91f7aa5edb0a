#include "mount/cache/directory_cache.h"

#include <linux/capability.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <utility>

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "client/cache/cache_view.h"
#include "mount/cache/start_directory_scanner.h"
#include "mount/threads/current_call.h"
#include "mount/threads/inode_opener.h"
#include "mount/threads/thread_progress.h"
#include "mount/threads/user_namespace.h"
#include "mount/tree/path_check.h"
#include "protocol/saved_directories.pb.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kCallSweepInterval{100};
constexpr std::chrono::seconds kDirectoryScanInterval{1};
// With more calls that may have ended, a sweep starts although none delays a timeout.
constexpr std::size_t kMaxUnsweptCallCount = 512;

std::optional<std::string> find_obstacle(const MountState& state, bool squashes_root) {
  if (squashes_root) return "the key squashes root, whom only an upcall can refuse";
  if (!has_own_proc_file_system()) return "/proc belongs to another PID namespace";
  for (const unsigned capability : {CAP_DAC_READ_SEARCH, CAP_SYS_ADMIN, CAP_SYS_PTRACE}) {
    if (!has_capability(getpid(), capability))
      return "the daemon lacks CAP_DAC_READ_SEARCH, CAP_SYS_ADMIN or CAP_SYS_PTRACE";
  }
  if (state.nodes.get_kernel_node(FUSE_ROOT_ID) == FUSE_ROOT_ID)
    return "the mount refuses file handles, which cancel a cached entry";
  if (!state.acls.is_enabled()) return "the kernel checks no ACLs on this mount";
  return std::nullopt;
}

bool is_walk_origin(pid_t thread, const SystemCall& call, dev_t device, fuse_ino_t node) {
  if (read_working_directory_node(thread, device) == node) return true;
  if (call.number == SYS_chdir || call.number == SYS_fchdir) return false;
  return read_root_node(thread, device) == node ||
         read_descriptor_node(thread, static_cast<int>(call.arguments[0]), device) == node;
}

// The daemon's other threads resolve no name for a caller, and some of them cancel the entries.
bool is_exempt(const Upcall& upcall) {
  return upcall.get_caller().is_daemon && upcall.find_walker() == nullptr;
}

bool is_identifiable(const Upcall& upcall) {
  return upcall.get_thread() != kUnknownThread && !upcall.get_caller().is_daemon;
}

}  // namespace

DirectoryCache::DirectoryCache(MountState& state, const Options& options)
    : state_(state),
      caches_attributes_(options.caches_attributes),
      obstacle_(find_obstacle(state, options.squashes_root)),
      attribute_timeouts_(state.loop,
                          [&state](fuse_ino_t node) { state.kernel.discard_replies(node); }),
      entry_timeouts_(state, entries_, attribute_timeouts_, options.min_lookup_count) {
  state_.directory_cache = this;
  state_.client.get_cache().set_drop_observer(this);
}

DirectoryCache::~DirectoryCache() {
  state_.upcalls.cancel_all();  // They may hold Operands.
  state_.client.get_cache().set_drop_observer(nullptr);
  state_.directory_cache = nullptr;
}

void DirectoryCache::attach_store(runtime::StateStore& store) {
  const bool tracks_start_directories = caches_attributes_ && !obstacle_;
  if (!starts_.attach_store(store) && tracks_start_directories) {
    for (const fuse_ino_t node : state_.nodes.get_directories().list_all_nodes())
      starts_.add_permanent_directory(node);
  }
  starts_.set_complete(tracks_start_directories);
  for (const fuse_ino_t node : entry_timeouts_.attach_store(store))
    state_.kernel.discard_replies(node);
  const auto encode = [this](std::uint64_t id, proto::SavedCachedOperands& saved) {
    const auto mutation = mutations_.find(id);
    if (mutation == mutations_.end()) return false;
    saved.set_source(mutation->second.source);
    saved.set_target(mutation->second.target);
    return true;
  };
  const auto restore = [this](std::uint64_t id, const proto::SavedCachedOperands& saved) {
    const UpcallLog& upcalls = state_.saved.get_upcalls();
    if (!upcalls.contains(id) || upcalls.find_result(id)) return saved_mutations_.mark_changed(id);
    mutations_[id] = {.source = saved.source(), .target = saved.target()};
  };
  saved_mutations_.attach<proto::SavedCachedOperands>(store, proto::SAVED_CACHED_OPERANDS, encode,
                                                      restore);
  if (!obstacle_) {
    return spdlog::info("the kernel caches the {}directories that paths pass through",
                        caches_attributes_ ? "" : "names of the ");
  }
  spdlog::warn("the directory cache is off, so each component of a path costs upcalls: {}",
               *obstacle_);
  if (entries_.get_timeout_count() > 0 || !mutations_.empty()) return;
  state_.client.get_cache().set_drop_observer(nullptr);
  state_.directory_cache = nullptr;
}

void DirectoryCache::remove_node(fuse_ino_t node) {
  attribute_timeouts_.invalidate_node(node);
  entry_timeouts_.remove_node(node);
  entries_.remove_node(node);
  starts_.remove_node(node);
  unneeded_nodes_.erase(node);
}

DirectoryCacheCounters DirectoryCache::get_counters() const {
  DirectoryCacheCounters counters = counters_;
  counters.entry_count = entries_.get_timeout_count();
  counters.installation_count = entry_timeouts_.get_installation_count();
  counters.cancellation_count = entry_timeouts_.get_cancellation_count();
  return counters;
}

// A move also changes where ".." leads from every directory below, so each must be checked again.
void DirectoryCache::record_dropped_item(protocol::LeaseItem item) {
  const fuse_ino_t node = to_underlying(item.object);
  if (item.part == protocol::LeaseItem::kPermissions) entry_timeouts_.discard_confirmation(node);
  if (is_planted(PlantedBug::kRecallKeepsKernelAttributes)) return;
  if (item.part == protocol::LeaseItem::kAttributes) attribute_timeouts_.invalidate_node(node);
  if (item.part == protocol::LeaseItem::kPermissions &&
      (entries_.has_timeout(node) || !entries_.get_children(node).empty())) {
    attribute_timeouts_.invalidate_all();
  }
}

void DirectoryCache::record_closed_session() {
  entry_timeouts_.discard_confirmations();
  attribute_timeouts_.invalidate_all();
}

// The mount of a sealed tree has timeouts of its own.
bool DirectoryCache::is_caching_enabled() const {
  return !obstacle_ && !state_.sealed_inodes.is_caching_enabled();
}

bool DirectoryCache::is_start_directory(fuse_ino_t node) const {
  return starts_.contains(node) || state_.descriptors.is_open(state_.nodes.get_object(node));
}

// The GETATTR of any other directory continues the call of the thread's previous one.
bool DirectoryCache::needs_identification(const Upcall& upcall) {
  const pid_t thread = upcall.get_thread();
  if (thread == kUnknownThread && !obstacle_) {
    obstacle_ = "a caller is outside the daemon's PID namespace";
    spdlog::warn("the directory cache is now off: {}", *obstacle_);
    starts_.set_complete(false);
    attribute_timeouts_.invalidate_all();
  }
  return caches_attributes_ && is_identifiable(upcall) &&
         (is_start_directory(upcall.get_header().node) || starts_.get_walks().contains(thread) ||
          !callers_[thread].is_identified());
}

void DirectoryCache::record_call(const Upcall& upcall, const SystemCall& call) {
  const pid_t thread = upcall.get_thread();
  CallerHistory& caller = callers_[thread];
  caller.record_call(call, entries_.allocate_sequence());
  if (caller.may_be_rename()) {
    renaming_threads_.insert(thread);
  } else {
    renaming_threads_.erase(thread);
  }
  if (renaming_threads_.size() + starts_.get_walks().size() > kMaxUnsweptCallCount)
    start_call_sweep();
  if (!call.may_retain_directory()) return starts_.finish_walk(thread);

  const fuse_ino_t node = upcall.get_header().node;
  const Dentry* dentry = state_.nodes.get_directories().find(node);
  const std::span children = entries_.get_children(node);
  StartDirectories::Step step{.upcall = upcall.get_header().id,
                              .directory = node,
                              .parent = dentry != nullptr ? dentry->entry.parent : 0,
                              .children = {children.begin(), children.end()}};
  if (!is_planted(PlantedBug::kNoStartDirectories)) {
    for (const fuse_ino_t child : step.children) attribute_timeouts_.invalidate_node(child);
    attribute_timeouts_.invalidate_node(node);
    attribute_timeouts_.invalidate_node(step.parent);
  }
  const dev_t device = state_.syscall_threads.get_mount_device().value_or(0);
  starts_.record_step(thread, call, std::move(step), [&](fuse_ino_t directory) {
    return is_walk_origin(thread, call, device, directory);
  });
}

// A DentryWalker changes dentries through the replies to its lookups.
bool DirectoryCache::needs_lookups(const Upcall& upcall) const {
  return !is_caching_enabled() || upcall.find_walker() != nullptr;
}

std::vector<fuse_ino_t> DirectoryCache::list_unusable_nodes(const Upcall& upcall) {
  const fuse_ino_t node = upcall.get_header().node;
  if (!needs_lookups(upcall)) return entry_timeouts_.list_unconfirmed_nodes(node);
  const std::span children = entries_.get_children(node);
  return {children.begin(), children.end()};
}

void DirectoryCache::finish_admission(const Upcall& upcall) {
  attribute_timeouts_.invalidate_expired_nodes();
  CallerHistory& caller = callers_[upcall.get_thread()];
  const CachedEntries::Sequence sequence = entries_.allocate_sequence();
  if (!caches_attributes_ && !caller.is_identified()) caller.record_call({}, sequence);
  caller.record_walk_step(sequence, /*is_root=*/upcall.get_header().node == FUSE_ROOT_ID);
  if (!entries_.get_children(upcall.get_header().node).empty()) ++counters_.cached_step_count;
}

bool DirectoryCache::try_admit_walk(const Upcall& upcall) {
  if (is_exempt(upcall)) return true;
  if (needs_identification(upcall)) {
    const SystemCall call = read_system_call(upcall.get_thread());
    if (call.is_running) return false;
    record_call(upcall, call);
  }
  if (!list_unusable_nodes(upcall).empty() ||
      (is_identifiable(upcall) && callers_[upcall.get_thread()].may_have_outdated_source(
                                      entries_, upcall.get_header().node))) {
    return false;
  }
  finish_admission(upcall);
  return true;
}

Task<Result<void>> DirectoryCache::admit_walk(Upcall upcall) {
  if (try_admit_walk(upcall)) co_return Result<void>();
  if (needs_identification(upcall)) record_call(upcall, co_await wait_for_system_call(upcall));
  std::vector nodes = list_unusable_nodes(upcall);
  if (!nodes.empty() && !needs_lookups(upcall)) {
    co_await entry_timeouts_.renew_leases(std::move(nodes));
    nodes = list_unusable_nodes(upcall);
  }
  if (!nodes.empty())
    co_await entry_timeouts_.cancel_timeouts(std::move(nodes), upcall.get_thread());
  const bool is_outdated =
      is_identifiable(upcall) &&
      callers_[upcall.get_thread()].may_have_outdated_source(entries_, upcall.get_header().node);
  finish_admission(upcall);
  if (!is_outdated) co_return Result<void>();
  const SystemCall call = co_await wait_for_system_call(upcall);
  // rename(2) checks the parent of its source after its walks.
  if ((call.number && !call.is_replacing_rename()) || is_resolving_path(upcall.get_thread()) ||
      read_permission_check(upcall.get_thread()) == false) {
    co_return Result<void>();
  }
  bind_saved_state(upcall, call);
  upcall.get_call().record_restart();
  co_return Error::kStale;
}

bool DirectoryCache::has_attribute_timeout(fuse_ino_t node) {
  attribute_timeouts_.invalidate_expired_nodes();
  return attribute_timeouts_.contains(node);
}

// After EINTR, the kernel keeps its dentry.
Task<Reply> DirectoryCache::answer_installer(Upcall upcall, NodeEntry entry) {
  start_lookup(upcall, entry);
  const DentryTable& dentries = state_.nodes.get_directories();
  const std::optional<fuse_ino_t> node = dentries.find_hashed_node(entry);
  if (!node || NodeTable::is_alias(*node)) co_return InterruptedReply{};
  Result<Attributes> directory = Error::kStale;
  if (const auto sample = state_.directory_attributes.find_permissions(ObjectId{*node})) {
    directory = *sample;
  } else {
    directory = co_await state_.directory_attributes.get_attributes(upcall.get_thread(), *node);
  }
  if (!directory || dentries.find_hashed_node(entry) != node ||
      !is_path_confirmed_by_cache(state_, *node)) {
    co_return InterruptedReply{};
  }
  co_return upcall.make_entry(*directory, node);
}

void DirectoryCache::start_lookup(const Upcall& upcall, const NodeEntry& entry) {
  callers_[upcall.get_thread()].start_lookup(entry, entries_.allocate_sequence());
}

bool DirectoryCache::has_moved(ObjectId directory, const NodeEntry& entry) const {
  const fuse_ino_t node = to_underlying(directory);
  const CachedEntries::Record* record = entries_.find(node);
  if (entries_.has_timeout(node) && record->entry != entry) return true;
  const Dentry* dentry = state_.nodes.get_directories().find(node);
  return dentry != nullptr && dentry->entry != entry;
}

Task<bool> DirectoryCache::prepare_move(Upcall upcall, ObjectId directory) {
  const fuse_ino_t node = to_underlying(directory);
  const pid_t thread = upcall.get_thread();
  // The reply moves the dentry before it resets the timeout.
  if (entries_.has_timeout(node))
    co_await entry_timeouts_.cancel_timeouts(std::vector(1, node), thread);
  if (!is_identifiable(upcall) || !callers_[thread].may_hold_source_at(entries_, node))
    co_return false;
  const SystemCall call = co_await wait_for_system_call(upcall);
  co_return (call.is_rename || !call.number) && !is_resolving_path(thread);
}

Task<Result<DirectoryCache::Operands>> DirectoryCache::confirm_operands(
    Upcall upcall, std::optional<NodeEntry> source, NodeEntry target) {
  const std::uint64_t id = upcall.get_header().id;
  const pid_t thread = upcall.get_thread();
  const bool is_inherited = mutations_.contains(id);
  Mutation mutation = mutations_[id];
  mutation.entries = {target};
  if (source) mutation.entries.push_back(*source);
  mutations_[id] = mutation;
  const std::shared_ptr<void> reservation(nullptr, [this, id](void* /*unused*/) {
    mutations_.erase(id);
    if (saved_mutations_.contains(id)) saved_mutations_.mark_changed(id);
  });
  std::vector<fuse_ino_t> nodes;
  for (const NodeEntry& entry : mutation.entries)
    absl::c_copy(entries_.list_nodes(entry, /*sequence=*/0), std::back_inserter(nodes));
  if (nodes.empty()) co_return Operands{mutation.source, mutation.target, reservation};

  // Every walk of an unidentified thread cancels the entries in its directories.
  CallerHistory::Operand source_operand;
  CallerHistory::Operand target_operand;
  if (is_identifiable(upcall) && !is_inherited) {
    if (target.parent != FUSE_ROOT_ID && source.value_or(target).parent != FUSE_ROOT_ID)
      callers_[thread].discard_steps_before_root();
    if (source) source_operand = callers_[thread].find_operand(entries_, *source);
    target_operand = callers_[thread].find_operand(entries_, target);
    mutation.source = source_operand.cached_node;
    mutation.target = target_operand.cached_node;
  }
  co_await entry_timeouts_.cancel_timeouts(nodes, thread);
  bool is_ambiguous = source_operand.is_ambiguous || target_operand.is_ambiguous;
  // The kernel repeats a call once, and then looks every component up.
  if (is_ambiguous) is_ambiguous = !is_repeated_call(upcall, co_await wait_for_system_call(upcall));
  if (is_ambiguous) co_return Error::kWouldBlock;
  // The caller has the locks of the parents, so no other call has one of these as an operand.
  for (const fuse_ino_t node : nodes) {
    if (!entries_.has_timeout(node)) entries_.remove_record(node);
  }
  if (mutation.source != 0 || mutation.target != 0) ++counters_.cached_operand_count;
  mutations_[id] = mutation;
  saved_mutations_.mark_changed(id);
  co_return Operands{mutation.source, mutation.target, reservation};
}

void DirectoryCache::prepare_reply(const Upcall& upcall, Reply& reply) {
  const UpcallHeader& header = upcall.get_header();
  switch (header.opcode) {
    case FUSE_LOOKUP:
      return prepare_lookup_reply(upcall, std::get_if<fuse_entry_param>(&reply));
    case FUSE_GETATTR:
      if (const auto* object = std::get_if<Attributes>(&reply);
          object != nullptr && caches_attributes_ && entries_.has_timeout(header.node) &&
          is_identifiable(upcall)) {
        if (const auto timeout = grant_attribute_timeout(header.node, *object))
          reply = CachedAttributesReply{*object, std::chrono::duration<double>(*timeout).count()};
      }
      return;
    case FUSE_OPENDIR:
      if (!is_planted(PlantedBug::kNoStartDirectories))
        attribute_timeouts_.invalidate_node(header.node);
      return;
    case FUSE_READLINK:
      return callers_[upcall.get_thread()].record_walk_step(entries_.allocate_sequence());
    case FUSE_MKDIR:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      renaming_threads_.erase(upcall.get_thread());
      return callers_[upcall.get_thread()].finish_call(entries_.allocate_sequence());
    default:
      return;
  }
}

void DirectoryCache::prepare_lookup_reply(const Upcall& upcall, fuse_entry_param* entry) {
  const pid_t thread = upcall.get_thread();
  const fuse_ino_t node = entry != nullptr && S_ISDIR(entry->attr.st_mode) ? entry->ino : 0;
  if (upcall.get_caller().is_daemon) {
    const Dentry* dentry = state_.nodes.get_directories().find(node);
    if (dentry != nullptr && entry_timeouts_.is_installing(thread, node) &&
        dentry->entry == callers_[thread].get_last_entry() && may_install_entry(dentry->entry)) {
      entry->entry_timeout = entry_timeouts_.grant_timeout(dentry->entry);
    }
    return;
  }
  CallerHistory& caller = callers_[thread];
  caller.finish_lookup(node, /*has_found_object=*/entry != nullptr);
  // What the kernel takes from its cache after this reply must not be older.
  attribute_timeouts_.invalidate_expired_nodes();
  if (caches_attributes_) track_start_directory(thread, caller, node);
  if (node == 0) return;
  unneeded_nodes_.erase(node);
  // The kernel may discard the attributes of this reply, which would have ended that timeout.
  attribute_timeouts_.invalidate_node(node);
  if (is_caching_enabled() && !NodeTable::is_alias(node)) entry_timeouts_.count_lookup(node);
}

// `node` is the directory that a LOOKUP has found, or 0.
void DirectoryCache::track_start_directory(pid_t thread, const CallerHistory& caller,
                                           fuse_ino_t node) {
  if (caller.get_last_entry().name == ".") {
    starts_.add_permanent_directory(node);  // The caller has opened its handle.
  } else if (starts_.get_walks().contains(thread) && caller.get_last_entry().name != "..") {
    starts_.record_lookup(thread, node);
  } else if (!caller.is_identified()) {
    starts_.add_permanent_directory(node);
    renaming_threads_.insert(thread);
  }
}

bool DirectoryCache::may_install_entry(const NodeEntry& entry) {
  if (starts_.has_walk_in(entry.parent)) start_call_sweep();
  return is_caching_enabled() && !state_.reconnector.has_walkers() &&
         !starts_.has_walk_in(entry.parent) && absl::c_none_of(mutations_, [&](const auto& other) {
           return absl::c_linear_search(other.second.entries, entry);
         });
}

std::optional<runtime::Duration> DirectoryCache::grant_attribute_timeout(
    fuse_ino_t node, const Attributes& attributes) {
  if (!is_caching_enabled() || attributes.has_access_acl || state_.acls.has_had_acl(node) ||
      state_.nodes.get_directories().has_duplicate_on_path(node)) {
    return std::nullopt;
  }
  if (is_start_directory(node) && !is_planted(PlantedBug::kNoStartDirectories)) {
    if (starts_.is_reachable(node)) start_call_sweep();
    if (starts_.find_working_thread(node)) {
      refused_directories_.insert(node);
      if (directory_scan_.get_task_count() == 0)
        directory_scan_.spawn(remove_abandoned_directories());
    }
    return std::nullopt;
  }
  const auto hit = client::CacheView(state_.client.get_cache(), {}).find_attributes(ObjectId{node});
  if (!hit || hit->value != attributes) return std::nullopt;
  const std::optional<runtime::MonotonicTime> lease_end = find_lease_end(node);
  if (!lease_end) return std::nullopt;
  if (is_needed_by_rename(node)) {
    start_call_sweep();
    return std::nullopt;
  }
  const auto timeout = attribute_timeouts_.grant_timeout(node, *lease_end);
  if (timeout) ++counters_.attribute_timeout_count;
  return timeout;
}

// Returns the end of the leases that cover the attributes of `node` and the cached entries in it.
std::optional<runtime::MonotonicTime> DirectoryCache::find_lease_end(fuse_ino_t node) {
  const Credentials root;
  client::CacheView view(state_.client.get_cache(), root);
  const auto hit = view.find_attributes(ObjectId{node});
  const auto link = view.find_permissions(ObjectId{node});
  if (!hit || !link || !entries_.has_timeout(node) ||
      link->version != entries_.find(node)->permissions_version) {
    return std::nullopt;
  }
  runtime::MonotonicTime lease_end = std::min(hit->expiry, link->expiry);
  if (!entry_timeouts_.list_unconfirmed_nodes(node, &lease_end).empty()) return std::nullopt;
  return lease_end;
}

// That takes a LOOKUP of `node`, or the end of a timeout in it. Most nodes have had neither since
// the last search, which visits each renaming thread.
bool DirectoryCache::is_needed_by_rename(fuse_ino_t node) {
  if (unneeded_nodes_.contains(node) && entries_.get_last_end_sequence(node) == 0) return false;
  const bool is_needed = absl::c_any_of(renaming_threads_, [&](pid_t thread) {
    return callers_[thread].needs_get_attributes(entries_, node);
  });
  if (!is_needed) unneeded_nodes_.insert(node);
  return is_needed;
}

void DirectoryCache::start_call_sweep() {
  if (call_sweep_.get_task_count() == 0) call_sweep_.spawn(remove_finished_calls());
}

// A thread that has sent another GETATTR meanwhile may be in a new call with the same signature.
Task<void> DirectoryCache::remove_finished_calls() {
  const CachedEntries::Sequence start_sequence = entries_.allocate_sequence();
  std::vector<ThreadCall> calls;
  for (const auto& [thread, walk] : starts_.get_walks()) calls.push_back({thread, walk.signature});
  for (const pid_t thread : renaming_threads_) {
    if (callers_[thread].is_identified() || kill(thread, /*sig=*/0) != 0)
      calls.push_back({thread, callers_[thread].get_signature()});
  }
  const std::vector finished_calls = co_await list_finished_calls(state_.workers, std::move(calls));
  for (const auto& [thread, signature] : finished_calls) {
    if (callers_[thread].get_last_sequence() > start_sequence) continue;
    starts_.finish_walk(thread);
    renaming_threads_.erase(thread);
  }
  co_await runtime::sleep_for(state_.loop, kCallSweepInterval);
}

Task<void> DirectoryCache::remove_abandoned_directories() {
  std::vector nodes(refused_directories_.begin(), refused_directories_.end());
  refused_directories_.clear();
  co_await scan_working_directories(state_.workers,
                                    state_.syscall_threads.get_mount_device().value_or(0), starts_,
                                    std::move(nodes));
  co_await runtime::sleep_for(state_.loop, kDirectoryScanInterval);
}

}  // namespace tetherfs::mount
