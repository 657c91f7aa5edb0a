#include "base/limits.h"
#include "metadata/operations/queries.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

// Bounds the time for which one page occupies the event loop.
constexpr std::size_t kMaxPageCells = 2048;

// Adds the cells of the object table, in order, to a page.
class PageBuilder {
 public:
  PageBuilder(const PartitionState& state, proto::ScanReply& page) : state_(state), page_(page) {}

  // For a page that starts within the row `number`.
  void resume_row(std::uint64_t number) {
    if (const auto record = state_.store.get({kObjectTable, number}, kRecordColumn)) {
      owner_ = state_.objects.parse_object(number, *record).id;
    }
  }

  void add_cell(std::uint64_t number, std::string_view column, std::string_view value) {
    if (column == kRecordColumn) {
      add_object(state_.objects.parse_object(number, value));
      return;
    }
    // A row without a record is damaged. Its cells get an id that fsck will not find.
    const bool has_record = state_.objects.get_row(owner_).id == number && owner_ != ObjectId{};
    const ObjectId owner = has_record ? owner_ : make_object_id(state_.partition, number);
    if (const auto entry = parse_column(kEntryPrefix, column)) {
      auto& item = *page_.add_entries();
      item.set_directory(to_underlying(owner));
      decode_entry_cell(*entry, value, *item.mutable_entry());
    } else if (const auto link = parse_column(kLinkPrefix, column)) {
      add_link(owner, {ObjectId{link->number}, std::string(link->name)});
    } else if (column == kContentColumn && has_record && page_.objects_size() > 0) {
      page_.mutable_objects()->rbegin()->set_content_bytes(value.size());
    }
  }

 private:
  void add_object(const Object& object) {
    owner_ = object.id;
    protocol::encode(object, *page_.add_objects()->mutable_attributes());
    if (!object.first_link.name.empty()) add_link(object.id, object.first_link);
  }

  void add_link(ObjectId object, const Link& link) {
    auto& item = *page_.add_links();
    item.set_object(to_underlying(object));
    encode(link, *item.mutable_link());
  }

  const PartitionState& state_;
  proto::ScanReply& page_;
  ObjectId owner_{};  // The object of the current row.
};

}  // namespace

Result<proto::ScanReply> scan_partition(const proto::ScanRequest& request,
                                        const PartitionState& state) {
  // A cursor is the row number and the column of the next cell.
  NamedColumn start;
  if (!request.cursor().empty()) {
    if (request.cursor().size() < sizeof start.number) return Error::kInvalidArgument;
    start = *parse_column({}, request.cursor());
  }

  proto::ScanReply page;
  page.set_intent_count(state.intents.get_intent_count());
  PageBuilder builder(state, page);
  builder.resume_row(start.number);
  std::size_t cell_count = 0;
  state.store.scan_table(
      {kObjectTable, start.number}, start.name,
      [&](std::uint64_t number, std::string_view column, std::string_view value) {
        // Content stays on the page of its record.
        if (++cell_count > kMaxPageCells && column != kContentColumn) {
          page.set_next_cursor(make_column({}, {number, column}));
          return false;
        }
        builder.add_cell(number, column, value);
        return true;
      });
  return page;
}

}  // namespace tetherfs::metadata
