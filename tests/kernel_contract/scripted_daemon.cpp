#include "kernel_contract/scripted_daemon.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <system_error>

#include <fmt/format.h>

namespace tetherfs::kernel_contract {

namespace {

constexpr std::uint64_t kFileNode = 2;
constexpr std::uint32_t kMaxWriteBytes = 128 * 1024;
// FUSE_DIRECT_IO_ALLOW_MMAP, in flags2. The headers of Debian 12 lack it.
constexpr std::uint32_t kDirectMmapFlag = 1U << (36 - 32);
constexpr std::uint32_t kPassthroughFlag = 1U << (37 - 32);  // FUSE_PASSTHROUGH

// A thread that waits for a reply cannot be killed, and keeps the test's /dev/fuse open. $1 is the
// test process and $2 the mountpoint.
constexpr const char* kWatchdogScript = R"(
  for second in $(seq 240); do test -e "/proc/$1/exe" && sleep 1 || break; done >/dev/null 2>&1
  umount --no-canonicalize --force --lazy "$2")";

template <typename... Structures>
std::string encode_structures(const Structures&... structures) {
  return (std::string(reinterpret_cast<const char*>(&structures), sizeof structures) + ...);
}

}  // namespace

ScriptedDaemon::ScriptedDaemon(bool requests_direct_mmap, ConnectionType type)
    : requests_direct_mmap_(requests_direct_mmap),
      type_(type),
      device_(open("/dev/fuse", O_RDWR | O_CLOEXEC)) {
  std::filesystem::create_directory(mountpoint_);
  watchdog_.emplace(cluster_test::Arguments{"sh", "-c", kWatchdogScript, "watchdog",
                                            std::to_string(getpid()), mountpoint_});
  const std::string options =
      fmt::format("fd={},rootmode=40000,user_id=0,group_id=0{}", device_.get(),
                  type == ConnectionType::kPages ? "" : ",default_permissions");
  if (mount("contract", mountpoint_.c_str(), "fuse", 0, options.c_str()) != 0)
    throw std::system_error(errno, std::generic_category(), "mount");
  receiver_ = std::thread([this] { receive_upcalls(); });
  std::ignore = std::filesystem::status(mountpoint_);  // Waits for INIT.
}

ScriptedDaemon::~ScriptedDaemon() {
  abort_connection();
  receiver_.join();
}

void ScriptedDaemon::abort_connection() { umount2(mountpoint_.c_str(), MNT_FORCE | MNT_DETACH); }

bool ScriptedDaemon::has_direct_mmap() const {
  const std::scoped_lock lock(mutex_);
  return has_direct_mmap_;
}

void ScriptedDaemon::set_content(std::string content) {
  const std::scoped_lock lock(mutex_);
  content_ = std::move(content);
}

std::string ScriptedDaemon::get_content() const {
  const std::scoped_lock lock(mutex_);
  return content_;
}

void ScriptedDaemon::set_open_flags(std::uint32_t flags) {
  const std::scoped_lock lock(mutex_);
  open_flags_ = flags;
}

void ScriptedDaemon::set_attribute_timeout(std::chrono::seconds timeout) {
  const std::scoped_lock lock(mutex_);
  attribute_timeout_ = timeout;
}

bool ScriptedDaemon::set_backing_file(int file) {
  const std::array<std::int32_t, 4> map{file};  // struct fuse_backing_map
  const int backing_id = ioctl(device_.get(), _IOW(FUSE_DEV_IOC_MAGIC, 1, decltype(map)), &map);
  const std::scoped_lock lock(mutex_);
  backing_id_ = std::max(backing_id, 0);
  return backing_id > 0;
}

void ScriptedDaemon::request_resend() {
  constexpr int kNotifyResend = 7;
  write_message(/*unique=*/0, kNotifyResend, "");
}

void ScriptedDaemon::hold_next_upcall(fuse_opcode opcode) {
  const std::scoped_lock lock(mutex_);
  ++hold_counts_[opcode];
}

Upcall ScriptedDaemon::take_held_upcall() {
  std::unique_lock lock(mutex_);
  if (!upcall_held_.wait_for(lock, cluster_test::kDefaultTimeout,
                             [this] { return !held_upcalls_.empty(); })) {
    abort_connection();
    throw std::runtime_error("the kernel did not send the upcall that hold_next_upcall named");
  }
  Upcall upcall = std::move(held_upcalls_.front());
  held_upcalls_.pop_front();
  return upcall;
}

void ScriptedDaemon::send_reply(const Upcall& upcall) {
  if (upcall.header.opcode == FUSE_LOOKUP && upcall.payload.starts_with("absent"))
    return send_error(upcall, ENOENT);
  std::unique_lock lock(mutex_);
  const std::optional<std::string> payload = execute_upcall(upcall);
  lock.unlock();
  if (!payload) return send_error(upcall, ENOSYS);
  write_message(upcall.header.unique, 0, *payload);
}

void ScriptedDaemon::send_error(const Upcall& upcall, int error) {
  write_message(upcall.header.unique, -error, "");
}

std::vector<Upcall> ScriptedDaemon::list_upcalls(fuse_opcode opcode) const {
  const std::scoped_lock lock(mutex_);
  std::vector<Upcall> upcalls = upcalls_;
  std::erase_if(upcalls, [opcode](const Upcall& upcall) { return upcall.header.opcode != opcode; });
  return upcalls;
}

void ScriptedDaemon::invalidate_inode(std::int64_t offset, std::int64_t length) {
  const fuse_notify_inval_inode_out notification{.ino = kFileNode, .off = offset, .len = length};
  write_message(/*unique=*/0, FUSE_NOTIFY_INVAL_INODE, encode_structures(notification));
}

void ScriptedDaemon::store_unreadable_byte(std::uint64_t offset) {
  const fuse_notify_store_out store{.nodeid = kFileNode, .offset = offset, .size = 1};
  const fuse_out_header header{.len = sizeof(fuse_out_header) + sizeof store + 1,
                               .error = FUSE_NOTIFY_STORE};
  std::string message = encode_structures(header, store);
  const std::array<iovec, 2> parts{{{message.data(), message.size()}, {nullptr, 1}}};
  std::ignore = writev(device_.get(), parts.data(), parts.size());
}

bool ScriptedDaemon::retrieve_byte(std::uint64_t offset) {
  const fuse_notify_retrieve_out retrieval{
      .notify_unique = 1, .nodeid = kFileNode, .offset = offset, .size = 1};
  hold_next_upcall(FUSE_NOTIFY_REPLY);
  write_message(/*unique=*/0, FUSE_NOTIFY_RETRIEVE, encode_structures(retrieval));
  return take_held_upcall().get_arguments<fuse_notify_retrieve_in>().size == 1;
}

void ScriptedDaemon::receive_upcalls() {
  std::string buffer(std::size_t{2} * kMaxWriteBytes, '\0');
  while (true) {
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    if (size < 0 && (errno == EINTR || errno == ENOENT)) continue;
    if (size < 0) return;
    Upcall upcall{.payload = buffer.substr(sizeof(fuse_in_header), size - sizeof(fuse_in_header))};
    std::memcpy(&upcall.header, buffer.data(), sizeof upcall.header);
    const std::uint32_t opcode = upcall.header.opcode;
    if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET || opcode == FUSE_INTERRUPT) continue;
    if (opcode != FUSE_GETATTR || upcall.header.nodeid == kFileNode) {
      const std::scoped_lock lock(mutex_);
      upcalls_.push_back(upcall);
      if (hold_counts_[opcode] > 0) {
        --hold_counts_[opcode];
        held_upcalls_.push_back(std::move(upcall));
        upcall_held_.notify_all();
        continue;
      }
    }
    send_reply(upcall);
  }
}

std::optional<std::string> ScriptedDaemon::execute_upcall(const Upcall& upcall) {
  const fuse_entry_out entry{.nodeid = kFileNode, .attr = get_attributes(kFileNode)};
  const fuse_open_out descriptor{upcall.header.unique, open_flags_, backing_id_};
  switch (upcall.header.opcode) {
    case FUSE_INIT:
      return negotiate_features(upcall.get_arguments<fuse_init_in>());
    case FUSE_LOOKUP:
    case FUSE_LINK:
      return encode_structures(entry);
    case FUSE_CREATE:
      return encode_structures(entry, descriptor);
    case FUSE_OPEN:
      return encode_structures(descriptor);
    case FUSE_SETATTR:
      if (const auto changes = upcall.get_arguments<fuse_setattr_in>();
          (changes.valid & FATTR_SIZE) != 0) {
        content_.resize(changes.size);
      }
      return encode_structures(fuse_attr_out{.attr = get_attributes(upcall.header.nodeid)});
    case FUSE_GETATTR:
      return encode_structures(
          fuse_attr_out{.attr_valid = static_cast<std::uint64_t>(attribute_timeout_.count()),
                        .attr = get_attributes(upcall.header.nodeid)});
    case FUSE_READ: {
      const auto range = upcall.get_arguments<fuse_read_in>();
      return content_.substr(std::min<std::uint64_t>(range.offset, content_.size()), range.size);
    }
    case FUSE_WRITE: {
      const auto range = upcall.get_arguments<fuse_write_in>();
      content_.resize(std::max<std::uint64_t>(content_.size(), range.offset + range.size));
      content_.replace(range.offset, range.size, upcall.payload, sizeof range);
      return encode_structures(fuse_write_out{.size = range.size});
    }
    case FUSE_FALLOCATE:
    case FUSE_FLUSH:
    case FUSE_FSYNC:
    case FUSE_RELEASE:
      return "";
    default:
      return std::nullopt;
  }
}

std::string ScriptedDaemon::negotiate_features(const fuse_init_in& offer) {
  constexpr std::uint32_t kFlags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_EXPLICIT_INVAL_DATA |
                                   FUSE_HANDLE_KILLPRIV_V2 | FUSE_PARALLEL_DIROPS | FUSE_INIT_EXT;
  constexpr std::uint32_t kPageFlags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_WRITEBACK_CACHE |
                                       FUSE_AUTO_INVAL_DATA | FUSE_HANDLE_KILLPRIV_V2;
  has_direct_mmap_ = requests_direct_mmap_ && (offer.flags2 & kDirectMmapFlag) != 0;
  const std::uint32_t passthrough_flag =
      type_ == ConnectionType::kPassthroughMount ? offer.flags2 & kPassthroughFlag : 0;
  std::string results = encode_structures(
      fuse_init_out{.major = FUSE_KERNEL_VERSION,
                    .minor = FUSE_KERNEL_MINOR_VERSION,
                    .max_readahead = offer.max_readahead,
                    .flags = offer.flags & (type_ == ConnectionType::kPages ? kPageFlags : kFlags),
                    .max_write = kMaxWriteBytes,
                    .flags2 = (has_direct_mmap_ ? kDirectMmapFlag : 0) | passthrough_flag});
  // max_stack_depth follows flags2.
  const std::string stack_depth = encode_structures(std::uint32_t{passthrough_flag != 0 ? 1U : 0U});
  return results.replace(offsetof(fuse_init_out, flags2) + sizeof offer.flags2, stack_depth.size(),
                         stack_depth);
}

fuse_attr ScriptedDaemon::get_attributes(std::uint64_t node) const {
  if (node != kFileNode) return {.ino = node, .mode = S_IFDIR | 0755, .nlink = 2};
  return {.ino = node,
          .size = content_.size(),
          .mode = S_IFREG | (type_ == ConnectionType::kPages ? 04644U : 0644U),
          .nlink = 1};
}

// Fails only after the connection has ended, which the callers notice.
void ScriptedDaemon::write_message(std::uint64_t unique, int error, const std::string& payload) {
  const fuse_out_header header{
      .len = static_cast<std::uint32_t>(sizeof(fuse_out_header) + payload.size()),
      .error = error,
      .unique = unique};
  const std::string message = encode_structures(header) + payload;
  std::ignore = write(device_.get(), message.data(), message.size());
}

}  // namespace tetherfs::kernel_contract
