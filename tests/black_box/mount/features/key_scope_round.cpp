// The key of the mounts and of the library reaches nothing of a project that it does not include.

#include <cerrno>

#include <fmt/format.h>

#include "black_box/features.h"
#include "black_box/mount/library_caller.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

class KeyScopeRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override { directory_ = create_top_directory(caller); }

  void run() override {
    run_workers(get_mount_count(), [this](const Worker& worker) { audit(worker.caller); });
  }

  void audit(MountCaller& caller) override {
    const std::string path = fmt::format("../{}", kForeignDirectoryName);
    const Entry target{caller.get_top(), fmt::format("{}/{}", path, directory_)};
    LibraryCaller library(get_log(), caller.get_mount_index());
    if (caller.open({caller.get_top(), path}, O_RDONLY, {EACCES}) ||
        caller.mkdir(target, {EACCES}) == 0 ||
        caller.rename({caller.get_top(), directory_}, target, 0, {EACCES}) == 0 ||
        !library
             .run_call({"lookup", {path}}, LibraryCaller::kRootUser, &Client::lookup, kRootId,
                       std::string(kForeignDirectoryName))
             .has_error(Error::kAccessDenied)) {
      get_log().report_violation("the key reaches another project", path);
    }
  }

 private:
  std::string directory_;
};

}  // namespace

std::unique_ptr<Round> make_key_scope_round(const RoundParameters& parameters) {
  return std::make_unique<KeyScopeRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
