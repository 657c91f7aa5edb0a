#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "metadata/state/object_table.h"

namespace tetherfs::metadata {

// Extended attributes, one cell each in their object's row.
class XattrTable {
 public:
  using Visitor = absl::FunctionRef<void(std::string_view name, std::string_view value)>;

  XattrTable(storage::RowStore& store, ObjectTable& objects) : store_(store), objects_(objects) {}

  // The result is valid until the next call to the store.
  [[nodiscard]] std::optional<std::string_view> find(ObjectId id, std::string_view name) const {
    return store_.get(objects_.get_row(id), get_column(name));
  }

  void put(ObjectId id, std::string_view name, std::string_view value) {
    store_.put(objects_.get_row(id), get_column(name), value);
  }

  void erase(ObjectId id, std::string_view name) {
    store_.erase(objects_.get_row(id), get_column(name));
  }

  void visit(ObjectId id, Visitor visitor) const {
    store_.scan_row(objects_.get_row(id), kXattrPrefix,
                    [&](std::string_view column, std::string_view value) {
                      if (!column.starts_with(kXattrPrefix)) return false;
                      visitor(column.substr(kXattrPrefix.size()), value);
                      return true;
                    });
  }

 private:
  [[nodiscard]] static std::string get_column(std::string_view name) {
    return std::string(kXattrPrefix).append(name);
  }

  storage::RowStore& store_;
  ObjectTable& objects_;
};

}  // namespace tetherfs::metadata
