// Gives a stopped, empty cluster the records and the file names of many stripes, without their
// bytes. scripts/erasure_coding/measure_restart.py uses it.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <vector>

#include <CLI/CLI.hpp>

#include "base/content_limits.h"
#include "chunk/catalog.h"
#include "chunk/catalog_tables.h"
#include "chunk/files/chunk_file.h"
#include "protocol/storage.pb.h"
#include "runtime/disk/posix_disk.h"
#include "server/data_directory.h"
#include "server/message_file.h"
#include "server/server.h"
#include "storage/record.h"
#include "storage/store/rocksdb_store.h"
#include "storage/store/store_keys.h"
#include "unit/metadata/fake_replica.h"

namespace tetherfs::chunk {
namespace {

namespace fs = std::filesystem;

// Each stripe has a fragment in every data directory.
class GroupGenerator {
 public:
  GroupGenerator(const std::vector<fs::path>& directories, GroupId group)
      : directories_(directories), group_(group), random_(to_underlying(group)) {
    catalog_.load();
    for (const fs::path& directory : directories)
      fs::create_directory(get_fragment_path(directory));
  }

  void add_stripe(const proto::ErasureCode& code) {
    proto::ChunkCommand command;
    for (std::uint32_t index = 0; index < code.data_count(); ++index) {
      *command.mutable_add_stripe()->mutable_content()->add_chunks() = add_chunk();
    }
    proto::StripeRecord& stripe = *command.mutable_add_stripe()->mutable_record();
    *stripe.mutable_id() = issue_id();
    *stripe.mutable_code() = code;
    stripe.set_fragment_length(kMaxChunkBytes);
    stripe.set_data_length(code.data_count() * kMaxChunkBytes);
    for (const fs::path& directory : directories_) {
      proto::FragmentRecord& fragment = *stripe.add_fragments();
      *fragment.mutable_id() = issue_id();
      fragment.set_server(stripe.fragments_size());
      fragment.set_checksum(random_());
      const std::ofstream file(get_fragment_path(directory) /
                               get_chunk_file_name(get_key(fragment.id())));
      check(file.is_open(), "the file of a fragment is created");
    }
    catalog_.apply(command, 0);
  }

  void write_replica(const fs::path& directory) {
    const auto store = storage::open_rocksdb_store(directory / server::kStoreDirectoryName, {});
    const auto manifest = storage::parse_record<proto::StoreManifest>(
        store->get(storage::KeySpace{group_, 0}.get_first_key()).value_or(""));
    check(manifest.generation() != 0, "the replica has been flushed");
    const storage::KeySpace keys{group_, manifest.generation()};
    for (std::uint8_t table = kHeaderRow.table; table <= kSparseStripeTable; ++table) {
      store->write_batch(
          [&](storage::BatchWriter batch) {
            cells_.scan_table({table, 0}, {}, [&](std::uint64_t id, auto column, auto value) {
              batch(storage::Mutation::Type::kPut, keys.encode_key({{table, id}, column}), value);
              return true;
            });
          },
          /*expected_bytes=*/0);
    }
    store->sync();
  }

 private:
  [[nodiscard]] fs::path get_fragment_path(const fs::path& directory) const {
    return directory / server::kChunkDirectoryName /
           get_directory_name(group_, FileKind::kFragment);
  }

  // The counter advances as a leader's does, so the records compress no better.
  proto::ChunkId issue_id() {
    counter_ += 1 + random_() % (1U << 24);
    return make_chunk_id(group_, {1, counter_});
  }

  proto::ChunkReference add_chunk() {
    proto::ChunkReference chunk;
    *chunk.mutable_id() = issue_id();
    chunk.set_length(kMaxChunkBytes);
    proto::ChunkCommand command;
    *command.add_confirmed_chunks() = *command.mutable_add()->mutable_chunk() = chunk.id();
    proto::ChunkRecord& record = *command.mutable_add()->mutable_record();
    record.set_owner(random_());
    record.set_length(chunk.length());
    record.set_checksum(random_());
    catalog_.apply(command, 0);
    return chunk;
  }

  const std::vector<fs::path>& directories_;
  GroupId group_;
  std::mt19937_64 random_;
  std::uint64_t counter_ = std::uint64_t{1} << 47;
  metadata::MapRowStore cells_;
  Catalog catalog_{cells_};
};

void generate_stripes(const std::vector<fs::path>& directories, std::uint64_t stripe_count) {
  proto::ClusterMap map;
  server::read_message_file(*runtime::open_posix_disk(directories.front()),
                            server::kClusterMapFileName, map);
  for (const proto::GroupPlacement& group : map.chunk_groups()) {
    GroupGenerator generator(directories, GroupId{group.group()});
    for (std::uint64_t index = 0; index < stripe_count / map.chunk_groups_size(); ++index) {
      generator.add_stripe(map.coding().code());
    }
    for (const std::uint32_t server : group.servers())
      generator.write_replica(directories.at(server - 1));
  }
}

}  // namespace
}  // namespace tetherfs::chunk

int main(int argument_count, char** arguments) try {
  CLI::App app("Fill a stopped, empty cluster with stripes that have no data");
  std::uint64_t stripe_count = 0;
  std::vector<std::filesystem::path> directories;
  app.add_option("STRIPE_COUNT", stripe_count)->required();
  app.add_option("DATA_DIRECTORY", directories, "One for each fragment of the code, by server id")
      ->required();
  CLI11_PARSE(app, argument_count, arguments);
  tetherfs::chunk::generate_stripes(directories, stripe_count);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
