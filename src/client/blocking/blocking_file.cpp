#include "tetherfs/blocking_file.h"

#include <tuple>

#include "client/extended_file.h"

namespace tetherfs {
namespace {

Task<std::unique_ptr<File>> open_file(Client& client, const Attributes& file) {
  co_return client.open_file(file, std::nullopt);
}

Task<void> close_file(Client& client, Context context, ObjectId id, std::unique_ptr<File>& file) {
  std::ignore = co_await client.drain_writes(std::move(context), id);
  co_await dynamic_cast<client::ExtendedFile&>(*file).release_fence();
  file.reset();
}

}  // namespace

BlockingFile::BlockingFile(ClientThread& thread, Context context, const Attributes& file)
    : thread_(thread),
      context_(std::move(context)),
      id_(file.id),
      file_(thread.submit([&](Client& client) { return open_file(client, file); }).get()) {}

BlockingFile::~BlockingFile() {
  if (!file_) return;
  thread_.submit([this](Client& client) { return close_file(client, context_, id_, file_); })
      .wait();
}

}  // namespace tetherfs
