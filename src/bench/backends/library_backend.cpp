#include "bench/backends/library_backend.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "base/content_limits.h"
#include "base/ids.h"
#include "bench/checks.h"
#include "client/factory.h"
#include "runtime/net/tcp_network.h"

namespace tetherfs::bench {
namespace {

template <typename T>
tl::unexpected<Failure> get_failure(const Result<T>& result) {
  return tl::unexpected(to_failure(result.error()));
}

// Discards the value of `result`.
template <typename T>
Answer<void> to_answer(const Result<T>& result) {
  if (!result) return get_failure(result);
  return {};
}

Answer<ObjectId> to_id(const Result<Attributes>& result) {
  if (!result) return get_failure(result);
  return result->id;
}

Status to_status(const Attributes& attributes) {
  return {.id = attributes.id,
          .type = attributes.type,
          .mode = attributes.mode,
          .link_count = attributes.link_count,
          .size = attributes.size};
}

class LibraryFile final : public SequentialWriter, public SequentialReader {
 public:
  LibraryFile(Client& client, Context context, const Attributes& file)
      : context_(std::move(context)), file_(client.open_file(file, std::nullopt)) {}

  Task<Answer<void>> write(std::string data) override {
    const std::uint64_t offset = std::exchange(offset_, offset_ + data.size());
    co_return to_answer(co_await file_->write(context_, offset, std::move(data)));
  }

  Task<Answer<void>> sync() override { co_return to_answer(co_await file_->flush(context_)); }

  Task<Answer<std::string>> read(std::uint32_t length) override {
    auto data = co_await file_->read(context_, offset_, length);
    if (!data) co_return get_failure(data);
    offset_ += data->size();
    co_return std::move(*data);
  }

 private:
  Context context_;
  std::unique_ptr<File> file_;
  std::uint64_t offset_ = 0;
};

class LibraryBackend final : public Backend, private Library {
 public:
  LibraryBackend(runtime::EpollEventLoop& loop, std::shared_ptr<runtime::TlsContext> key,
                 client::ClientConfig config, const LibraryOptions& options)
      : loop_(loop),
        config_(std::move(config)),
        key_(std::move(key)),
        network_(loop, key_),
        client_(client::create_client(loop, network_, config_)),
        context_{.credentials = {.uid = geteuid(), .gid = getegid()}, .timeout = options.timeout},
        uses_paths_(options.uses_paths) {}

  Library* get_library() override { return this; }

  Backend& get_loader() override {
    if (!uses_paths_ && config_.cache_bytes == 0) return *this;
    if (!loader_) {
      client::ClientConfig config = config_;
      config.cache_bytes = 0;
      loader_ = std::make_unique<LibraryBackend>(loop_, key_, std::move(config), LibraryOptions());
      loader_->context_ = context_;
    }
    return *loader_;
  }

  Task<Answer<Status>> get_status(const Location& location) override {
    const auto attributes = co_await lookup(location);
    if (!attributes) co_return get_failure(attributes);
    co_return to_status(*attributes);
  }

  Task<Answer<FileData>> read_file(const Location& location) override {
    Task<Result<FileContent>> read =
        uses_paths_ ? read_by_path(location)
                    : client_->read_file(context_, location.directory->id, location.name);
    auto file = co_await read;
    if (!file) co_return get_failure(file);
    co_return FileData{.status = to_status(file->attributes), .content = std::move(file->data)};
  }

  Task<Answer<std::string>> read_symlink(const Location& location) override {
    const auto symlink = co_await lookup(location);
    if (!symlink) co_return get_failure(symlink);
    co_return (co_await client_->read_symlink(context_, symlink->id)).map_error(to_failure);
  }

  Task<Answer<Listing>> list_directory(const Directory& directory) override {
    const ObjectId id = co_await resolve_directory(directory);
    Listing listing;
    const auto reader = client_->open_directory(context_, id, {});
    while (true) {
      auto page = co_await reader->read_page();
      if (!page) co_return get_failure(page);
      listing.pages.push_back(std::move(page->entries));
      if (page->is_last) break;
    }
    listing.mark_as_snapshot();
    co_return listing;
  }

  Task<Answer<std::unique_ptr<SequentialReader>>> open_reader(const Location& location) override {
    const auto file = co_await lookup(location);
    if (!file) co_return get_failure(file);
    co_return std::make_unique<LibraryFile>(*client_, context_, *file);
  }

  Task<Answer<std::unique_ptr<SequentialWriter>>> open_writer(const Location& location) override {
    const ObjectId directory = co_await resolve_directory(*location.directory);
    const auto file = co_await client_->create_file(context_, directory, location.name,
                                                    {.mode = kFileMode, .prepares_writes = true});
    if (!file) co_return get_failure(file);
    co_return std::make_unique<LibraryFile>(*client_, context_, file->attributes);
  }

  // Every write of the library is durable, so options.is_synced changes nothing.
  Task<Answer<ObjectId>> write_file(const Location& location, const std::string& content,
                                    WriteOptions options) override {
    const ObjectId directory = co_await resolve_directory(*location.directory);
    const bool is_inline = content.size() <= kMaxInlineBytes;
    CreateOptions create_options{.mode = kFileMode, .exclusive = options.is_exclusive};
    if (is_inline) create_options.content = content;
    const auto file = co_await client_->create_file(context_, directory, location.name,
                                                    std::move(create_options));
    if (!file) co_return get_failure(file);
    const ObjectId id = file->attributes.id;
    if (!is_inline) co_return co_await write_buffered(file->attributes, content);
    if (file->created || content.empty()) co_return id;
    co_return to_id(co_await client_->write(context_, id, 0, content, Via::kHandle));
  }

  Task<Answer<ObjectId>> create_directory(const Location& location) override {
    const ObjectId directory = co_await resolve_directory(*location.directory);
    co_return to_id(co_await client_->create_directory(context_, directory, location.name,
                                                       {.mode = kDirectoryMode}));
  }

  Task<Answer<ObjectId>> create_symlink(const Location& location,
                                        const std::string& target) override {
    const ObjectId directory = co_await resolve_directory(*location.directory);
    co_return to_id(co_await client_->create_symlink(context_, directory, location.name, target));
  }

  Task<Answer<void>> create_link(const Location& source, const Location& target) override {
    const auto entry = co_await lookup_entry(source);
    if (!entry) co_return get_failure(entry);
    const ObjectId directory = co_await resolve_directory(*target.directory);
    co_return to_answer(co_await client_->create_link(context_, entry->id, directory, target.name));
  }

  Task<Answer<void>> set_mode(const Location& location, std::uint32_t mode) override {
    const auto entry = co_await lookup_entry(location);
    if (!entry) co_return get_failure(entry);
    co_return to_answer(
        co_await client_->set_attributes(context_, entry->id, {.mode = mode}, Via::kHandle));
  }

  Task<Answer<void>> unlink(const Location& location) override {
    const ObjectId directory = co_await resolve_directory(*location.directory);
    co_return to_answer(co_await client_->unlink(context_, directory, location.name));
  }

  Task<Answer<void>> remove_directory(const Location& location) override {
    const ObjectId directory = co_await resolve_directory(*location.directory);
    co_return to_answer(co_await client_->remove_directory(context_, directory, location.name));
  }

  Task<Answer<void>> rename(const Location& source, const Location& target) override {
    const ObjectId source_directory = co_await resolve_directory(*source.directory);
    const ObjectId target_directory = co_await resolve_directory(*target.directory);
    co_return to_answer(co_await client_->rename(context_, source_directory, source.name,
                                                 target_directory, target.name,
                                                 RenameMode::kReplace));
  }

 private:
  Client& get_client() override { return *client_; }

  runtime::EventLoop& get_loop() override { return loop_; }

  [[nodiscard]] std::vector<ServerId> get_servers() const override {
    std::vector<ServerId> servers(config_.servers.size());
    std::ranges::transform(config_.servers, servers.begin(), &client::SeedServer::id);
    return servers;
  }

  Client& get_pinned_client(ServerId server) override {
    std::unique_ptr<Client>& client = pinned_clients_[server];
    if (!client) {
      client =
          client::create_client(loop_, network_, config_, {.pinned_server = to_underlying(server)});
    }
    return *client;
  }

  [[nodiscard]] const Context& get_context() const override { return context_; }

  Task<Answer<ObjectId>> write_buffered(const Attributes& attributes, const std::string& content) {
    LibraryFile file(*client_, context_, attributes);
    Answer<void> answer = co_await file.write(content);
    if (answer) answer = co_await file.sync();
    co_return answer.map([&] { return attributes.id; });
  }

  // Throws instead of returning a Failure, so that a lost directory never passes for an expected
  // ENOENT of a name in it.
  Task<ObjectId> resolve_directory(const Directory& directory) {
    if (!uses_paths_ || directory.path.empty()) co_return directory.id;
    const auto id = co_await client_->lookup_directory(context_, directory.path);
    if (!id) {
      throw Violation(directory.path, "expected a directory, got \"{}\"", get_message(id.error()));
    }
    if (*id != directory.id) {
      throw Violation(directory.path, "expected id {}, got {}", to_underlying(directory.id),
                      to_underlying(*id));
    }
    co_return directory.id;
  }

  Task<Result<Attributes>> lookup(const Location& location) {
    if (uses_paths_) return lookup_by_path(location);
    return client_->lookup(context_, location.directory->id, location.name);
  }

  Task<Result<Attributes>> lookup_by_path(const Location& location) {
    const auto object =
        co_await client_->lookup_path(context_, location.directory->path + '/' + location.name);
    if (!object) co_await resolve_directory(*location.directory);
    co_return object;
  }

  Task<Result<FileContent>> read_by_path(const Location& location) {
    const auto file = co_await lookup_by_path(location);
    if (!file) co_return file.error();
    co_return co_await client_->read(context_, file->id, 0, kMaxReadFileBytes, Via::kDescriptor);
  }

  Task<Result<DirectoryEntry>> lookup_entry(const Location& location) {
    const ObjectId directory = co_await resolve_directory(*location.directory);
    co_return co_await client_->lookup_entry(context_, directory, location.name);
  }

  runtime::EpollEventLoop& loop_;
  client::ClientConfig config_;
  std::shared_ptr<runtime::TlsContext> key_;
  runtime::TcpNetwork network_;
  std::unique_ptr<Client> client_;
  std::map<ServerId, std::unique_ptr<Client>> pinned_clients_;
  Context context_;
  bool uses_paths_;
  std::unique_ptr<LibraryBackend> loader_;
};

}  // namespace

BackendFactory make_library_factory(client::ClientConfig config, LibraryOptions options) {
  auto key = client::load_key(config);
  if (options.disables_cache) config.cache_bytes = 0;
  return [config = std::move(config), key, options](runtime::EpollEventLoop& loop,
                                                    std::size_t /*index*/) {
    return std::make_unique<LibraryBackend>(loop, key, config, options);
  };
}

}  // namespace tetherfs::bench
