#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include <rocksdb/db.h>

#include "storage/store/key_value_store.h"

namespace tetherfs::storage {

// Creates a file in the directory of `database`. `table_number` must be unique among the unfinished
// ones. `check_status` gets the result of each step, and must not return after an error.
[[nodiscard]] std::unique_ptr<TableBuilder> create_rocksdb_table(
    std::shared_ptr<rocksdb::DB> database, std::uint64_t table_number,
    std::function<void(const rocksdb::Status&)> check_status);

// Removes the files of an earlier process. The caller must hold the lock of the database.
void remove_unfinished_tables(const std::filesystem::path& directory);

}  // namespace tetherfs::storage
