#include "client/factory.h"

#include <utility>

#include "client/handle_batches.h"
#include "client/mutations.h"
#include "client/open_reporter.h"
#include "client/queries.h"
#include "client/session.h"

namespace tetherfs::client {
namespace {

class ClusterClient final : public Client {
 public:
  ClusterClient(runtime::EventLoop& loop, runtime::Network& network, const ClientConfig& config,
                const ClientOptions& options)
      : session_(loop, network, config, options) {}

  Task<Result<DirectoryEntry>> lookup_entry(Context context, ObjectId directory,
                                            std::string name) override {
    return client::lookup_entry(session_, start_call(context), directory, std::move(name));
  }
  Task<Result<Attributes>> lookup(Context context, ObjectId directory, std::string name) override {
    return client::lookup(session_, start_call(context), directory, std::move(name));
  }
  Task<Result<Attributes>> lookup_path(Context context, std::string path) override {
    return client::lookup_path(session_, start_call(context), std::move(path));
  }
  Task<Result<DirectoryPage>> read_directory(Context context, ObjectId directory,
                                             std::uint64_t after_cookie,
                                             std::uint32_t max_entries) override {
    return client::read_directory(session_, start_call(context), directory, after_cookie,
                                  max_entries);
  }
  Task<Result<CreateResult>> create_file(Context context, ObjectId directory, std::string name,
                                         CreateOptions options) override {
    return client::create_file(session_, start_call(context), directory, std::move(name),
                               std::move(options));
  }
  Task<Result<Attributes>> create_directory(Context context, ObjectId directory, std::string name,
                                            DirectoryOptions options) override {
    return client::create_directory(session_, start_call(context), directory, std::move(name),
                                    options);
  }
  Task<Result<Attributes>> create_symlink(Context context, ObjectId directory, std::string name,
                                          std::string target) override {
    return client::create_symlink(session_, start_call(context), directory, std::move(name),
                                  std::move(target));
  }
  Task<Result<Attributes>> create_link(Context context, ObjectId object, ObjectId directory,
                                       std::string name) override {
    return client::create_link(session_, start_call(context), object, directory, std::move(name));
  }
  Task<Result<void>> unlink(Context context, ObjectId directory, std::string name) override {
    return client::remove_entry(session_, start_call(context), directory, std::move(name),
                                /*is_directory=*/false);
  }
  Task<Result<void>> remove_directory(Context context, ObjectId directory,
                                      std::string name) override {
    return client::remove_entry(session_, start_call(context), directory, std::move(name),
                                /*is_directory=*/true);
  }
  Task<Result<void>> rename(Context context, ObjectId source_directory, std::string source_name,
                            ObjectId target_directory, std::string target_name,
                            RenameMode mode) override {
    return client::rename(session_, start_call(context), source_directory, std::move(source_name),
                          target_directory, std::move(target_name), mode);
  }
  Task<Result<Attributes>> get_attributes(Context context, ObjectId object, Via via) override {
    return client::get_attributes(session_, start_call(context), object, via);
  }
  Task<Result<Attributes>> set_attributes(Context context, ObjectId object,
                                          AttributeChanges changes, Via via) override {
    return client::set_attributes(session_, start_call(context), object, changes, via);
  }
  Task<Result<Attributes>> check_access(Context context, ObjectId object,
                                        std::uint32_t access_mask) override {
    return client::get_attributes(session_, start_call(context), object, Via::kDescriptor,
                                  access_mask);
  }
  Task<Result<FileContent>> read(Context context, ObjectId file, std::uint64_t offset,
                                 std::uint32_t length, Via via) override {
    return client::read(session_, start_call(context), file, offset, length, via);
  }
  Task<Result<FileContent>> read_file(Context context, ObjectId directory,
                                      std::string name) override {
    return client::read_file(session_, start_call(context), directory, std::move(name));
  }
  Task<Result<Attributes>> write(Context context, ObjectId file,
                                 std::optional<std::uint64_t> offset, std::string data,
                                 Via via) override {
    return client::write(session_, start_call(context), file, offset, std::move(data), via);
  }
  Task<Result<std::string>> read_symlink(Context context, ObjectId symlink) override {
    return client::read_symlink(session_, start_call(context), symlink);
  }
  Task<Result<ObjectId>> get_parent(Context context, ObjectId directory) override {
    return client::get_parent(session_, start_call(context), directory);
  }
  Task<std::vector<Result<Attributes>>> open_handles(Context context,
                                                     std::vector<Handle> handles) override {
    return client::open_handles(session_, start_call(context), std::move(handles));
  }
  Task<std::vector<Result<std::string>>> resolve_paths(Context context,
                                                       std::vector<Handle> handles) override {
    return client::resolve_paths(session_, start_call(context), std::move(handles));
  }

  void retain(ObjectId object) override { open_reporter_.retain(object); }
  void release(ObjectId object) override { open_reporter_.release(object); }

  [[nodiscard]] Handle get_handle(ObjectId object) const override {
    return {.file_system = session_.get_file_system(), .id = object};
  }

 private:
  Call start_call(Context& context) const { return session_.start_call(std::move(context)); }

  Session session_;
  OpenReporter open_reporter_{session_};
};

}  // namespace

std::unique_ptr<Client> create_client(runtime::EventLoop& loop, runtime::Network& network,
                                      const ClientConfig& config, const ClientOptions& options) {
  return std::make_unique<ClusterClient>(loop, network, config, options);
}

}  // namespace tetherfs::client
