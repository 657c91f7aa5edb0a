#include "metadata/operations/validation.h"

#include <algorithm>
#include <string_view>

#include "base/limits.h"

namespace tetherfs::metadata {
namespace {

class Validator {
 public:
  explicit Validator(GroupId partition) : partition_(partition) {}

  Result<void> validate(const proto::Request& request) {
    if (request.has_mutation()) check_mutation(request.mutation());
    if (request.has_query()) check_query(request.query());
    if (request.has_report_open())
      check_batch(request.report_open().objects(), kMaxOpenReportBatch);
    if (request.has_read_links()) check_batch(request.read_links().objects(), kMaxAttributeBatch);
    if (request.has_prepare()) check_local(request.prepare().step().object());
    if (request.has_inquire()) require(GroupId{request.inquire().attempt().home()} == partition_);
    return status_;
  }

 private:
  // Keeps the first failure.
  void require(bool condition, Error error = Error::kInvalidArgument) {
    if (!condition && status_) status_ = error;
  }

  void check_local(std::uint64_t id) { require(get_partition(ObjectId{id}) == partition_); }

  void check_batch(const google::protobuf::RepeatedField<std::uint64_t>& ids, std::size_t limit) {
    require(static_cast<std::size_t>(ids.size()) <= limit);
    for (const std::uint64_t id : ids) check_local(id);
  }

  // For an object of any partition. Other groups must not receive a step.
  void check_id(std::uint64_t id) {
    require(is_partition(get_partition(ObjectId{id})), Error::kStale);
  }

  void check_name(std::string_view name) {
    require(name.size() <= kMaxNameBytes, Error::kNameTooLong);
    require(!name.empty() && name != "." && name != ".." &&
            std::ranges::none_of(name, [](char byte) { return byte == '/' || byte == '\0'; }));
  }

  template <typename Request>
  void check_entry(const Request& request) {
    check_local(request.directory());
    check_name(request.name());
  }

  void check_credentials(const proto::Credentials& credentials) {
    require(static_cast<std::size_t>(credentials.supplementary_groups_size()) <=
            kMaxSupplementaryGroups);
  }

  void check_create(const proto::CreateRequest& request) {
    check_entry(request);
    const std::string& content = request.content();
    if (request.type() == to_underlying(ObjectType::kFile)) {
      require(content.size() <= kMaxInlineFileBytes, Error::kFileTooLarge);
    } else if (request.type() == to_underlying(ObjectType::kSymlink)) {
      require(content.size() <= kMaxSymlinkTargetBytes, Error::kNameTooLong);
      require(!content.empty(), Error::kNotFound);
      require(content.find('\0') == std::string::npos);
    } else {
      require(request.type() == to_underlying(ObjectType::kDirectory) && content.empty());
    }
  }

  void check_rename(const proto::RenameRequest& request) {
    check_local(request.source_directory());
    check_name(request.source_name());
    check_name(request.target_name());
    check_id(request.target_directory());
    require(request.mode() <= to_underlying(RenameMode::kExchange));
  }

  void check_mutation(const proto::Mutation& mutation) {
    check_credentials(mutation.credentials());
    require(mutation.id().sequence() > 0 && mutation.id().watermark() <= mutation.id().sequence());
    switch (mutation.operation_case()) {
      case proto::Mutation::kCreate:
        return check_create(mutation.create());
      case proto::Mutation::kLink:
        check_entry(mutation.link());
        return check_id(mutation.link().object());
      case proto::Mutation::kRemove:
        return check_entry(mutation.remove());
      case proto::Mutation::kRename:
        return check_rename(mutation.rename());
      case proto::Mutation::kSetAttributes:
        check_local(mutation.set_attributes().object());
        return require(mutation.set_attributes().size() <= kMaxInlineFileBytes,
                       Error::kFileTooLarge);
      case proto::Mutation::kWrite:
        check_local(mutation.write().object());
        return require(mutation.write().data().size() <= kMaxInlineFileBytes, Error::kFileTooLarge);
      case proto::Mutation::OPERATION_NOT_SET:
        return require(false, Error::kUnsupported);
    }
  }

  void check_query(const proto::Query& query) {
    check_credentials(query.credentials());
    switch (query.operation_case()) {
      case proto::Query::kLookup:
        return check_entry(query.lookup());
      case proto::Query::kGetAttributes:
        require(query.get_attributes().access_mask() <=
                (kAccessRead | kAccessWrite | kAccessExecute));
        return check_batch(query.get_attributes().objects(), kMaxAttributeBatch);
      case proto::Query::kRead:
        return check_local(query.read().object());
      case proto::Query::kReadSymlink:
        return check_local(query.read_symlink().object());
      case proto::Query::kReadDirectory:
        require(query.read_directory().max_entries() > 0);
        return check_local(query.read_directory().directory());
      case proto::Query::kGetParent:
        return check_local(query.get_parent().directory());
      case proto::Query::OPERATION_NOT_SET:
        return require(false, Error::kUnsupported);
    }
  }

  GroupId partition_;
  Result<void> status_;
};

}  // namespace

Result<void> validate_request(const proto::Request& request, GroupId partition) {
  return Validator(partition).validate(request);
}

}  // namespace tetherfs::metadata
