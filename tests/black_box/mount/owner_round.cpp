// One mount passes a file with mode 0600 from owner to owner. Several threads on each mount check
// their access through a descriptor, so that the attribute requests of one inode overlap. A
// previous owner must be refused, and the current one admitted. In the scenario "acl", root keeps
// the file, and its ACL names one user after the other.

#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>

#include <fmt/format.h>

#include "black_box/mount/polling_delay.h"
#include "black_box/mount/round.h"
#include "tetherfs/acl.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kChangeCount = 60;
constexpr std::size_t kReadersPerMount = 6;

uid_t get_owner(int version) { return 10'000 + version; }

class OwnerRound final : public Round {
 public:
  OwnerRound(const RoundParameters& parameters, bool uses_acl)
      : Round(parameters), uses_acl_(uses_acl) {}

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/file";
    const Entry entry{caller.get_top(), path_};
    caller.create_file(entry);
    caller.chmod(entry, 0600);
    grant_access(caller, get_owner(0));
  }

  void run() override {
    const std::size_t reader_count = kReadersPerMount * get_mount_count();
    std::vector<OpenObject> files(1 + reader_count);  // By worker.
    run_writers_and_readers(
        1, [this](const Worker& worker) { change_owners(worker.caller); }, reader_count,
        [&](const Worker& worker) {
          OpenObject& file = files[worker.index];
          if (!file.descriptor.is_open()) {
            file = *worker.caller.open({worker.caller.get_top(), path_}, O_PATH);
          }
          check_access(worker, file);
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    const int minimum = bounds_.get_minimum();
    const uid_t owner =
        uses_acl_ ? read_acl_user(caller) : caller.stat({caller.get_top(), path_})->st_uid;
    check_version(bounds_, minimum, static_cast<int>(owner - get_owner(0)), path_);
  }

 private:
  void grant_access(MountCaller& caller, uid_t user) {
    if (!uses_acl_) return caller.chown({caller.get_top(), path_}, user);
    const std::string value = encode_acl({{AclTag::kOwner, 0, R_OK | W_OK},
                                          {AclTag::kUser, user, R_OK},
                                          {AclTag::kOwningGroup, 0, 0},
                                          {AclTag::kMask, 0, R_OK},
                                          {AclTag::kOther, 0, 0}});
    const OpenObject file = *caller.open({caller.get_top(), path_}, O_RDONLY);
    caller.make_call({fmt::format("fsetxattr for {}", user), {path_}, true}, {}, [&] {
      return fsetxattr(file.descriptor.get(), std::string(kAccessAclName).c_str(), value.data(),
                       value.size(), 0);
    });
  }

  uid_t read_acl_user(MountCaller& caller) {
    const OpenObject file = *caller.open({caller.get_top(), path_}, O_RDONLY);
    std::string value(256, '\0');
    ssize_t size = 0;
    caller.make_call({"fgetxattr", {path_}}, {}, [&] {
      return size = fgetxattr(file.descriptor.get(), std::string(kAccessAclName).c_str(),
                              value.data(), value.size());
    });
    const Result<Acl> acl = decode_acl(value.substr(0, size));
    if (!acl || acl->size() != 5) get_log().report_violation("the ACL was never set", path_);
    return acl->at(1).id;
  }

  void change_owners(MountCaller& caller) {
    for (int count = 0; count < kChangeCount; ++count) {
      const int version = bounds_.begin_write();
      delay_.reset_delay();
      grant_access(caller, get_owner(version));
      bounds_.raise_minimum(version);
    }
  }

  void check_access(const Worker& worker, const OpenObject& file) {
    const int minimum = bounds_.get_minimum();
    const int version = worker.random.draw_one_in(2)
                            ? minimum - 1
                            : minimum + static_cast<int>(worker.random.draw_below(2));
    const ScopedUser user(get_owner(version));
    const int error = worker.caller.make_call(
        {fmt::format("faccessat by {}", get_owner(version)), {path_}}, {EACCES},
        [&] { return faccessat(file.descriptor.get(), "", R_OK, AT_EMPTY_PATH | AT_EACCESS); });
    if (error == 0) return check_version(bounds_, minimum, version, path_);
    if (version == minimum && version == bounds_.get_maximum()) {
      get_log().report_violation(fmt::format("the owner {} was refused", get_owner(version)),
                                 path_);
    }
  }

  bool uses_acl_;
  std::string path_;
  VersionBounds bounds_;
  PollingDelay delay_{10ms};
};

}  // namespace

std::unique_ptr<Round> make_owner_round(const RoundParameters& parameters) {
  return std::make_unique<OwnerRound>(parameters, /*uses_acl=*/false);
}

std::unique_ptr<Round> make_acl_round(const RoundParameters& parameters) {
  return std::make_unique<OwnerRound>(parameters, /*uses_acl=*/true);
}

}  // namespace tetherfs::black_box::mount
