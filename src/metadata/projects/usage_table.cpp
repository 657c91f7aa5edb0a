#include "metadata/projects/usage_table.h"

#include "base/planted_bug.h"

namespace tetherfs::metadata {
namespace {

using Quota = UsageTable::Quota;

NumericColumn<2> make_scope_column(UsageScope scope) {
  return NumericColumn(scope.project, scope.uid);
}

UsageScope parse_scope(std::string_view column) {
  return {get_column_number(column, 0), get_column_number(column, 1)};
}

// A cell's value is a sequence of such pairs.
Usage parse_usage(std::string_view value, std::size_t index = 0) {
  return {get_column_number(value, 2 * index), get_column_number(value, 2 * index + 1)};
}

// The second pair is absent without trash.
Usage parse_counter(std::string_view value) {
  const Usage live = parse_usage(value);
  const Usage trash = value.size() >= sizeof(NumericColumn<4>) ? parse_usage(value, 1) : Usage();
  return {live.byte_count, live.file_count, trash.byte_count, trash.file_count};
}

Quota parse_quota(std::string_view value) {
  return {parse_usage(value, 0), parse_usage(value, 1), parse_usage(value, 2)};
}

}  // namespace

void UsageTable::add_usage(UsageScope scope, Usage change) {
  if (change == Usage()) return;
  const NumericColumn column = make_scope_column(scope);
  const auto stored = store_.get(kUsageRow, column);
  const Usage usage = (stored ? parse_counter(*stored) : Usage()) + change;
  if (usage == Usage()) {
    store_.erase(kUsageRow, column);
  } else if (usage == usage.get_live_usage()) {
    store_.put(kUsageRow, column, NumericColumn(usage.byte_count, usage.file_count));
  } else {
    store_.put(kUsageRow, column,
               NumericColumn(usage.byte_count, usage.file_count, usage.trash_byte_count,
                             usage.trash_file_count));
  }
  for (const UsageScope quota_scope : scope.list_quota_scopes()) {
    if (auto quota = find_quota(quota_scope)) {
      quota->local_usage += change;
      put_quota(quota_scope, *quota);
    }
  }
}

void UsageTable::set_quotas(const proto::SetQuotasCommand& command) {
  std::map<UsageScope, Quota> new_quotas;
  std::uint64_t erased_count = 0;
  for (const proto::Quota& message : command.quotas()) {
    const UsageScope scope = protocol::decode(message.scope());
    const auto stored = find_quota(scope);
    const Quota quota{decode_limit(message), stored ? stored->local_usage : Usage(),
                      protocol::decode(message.usage())};
    const bool has_limit = message.has_max_bytes() || message.has_max_files();
    if (stored && has_limit) {
      put_quota(scope, quota);
    } else if (stored) {
      store_.erase(kQuotaRow, make_scope_column(scope));
      ++erased_count;
    } else if (has_limit) {
      new_quotas[scope] = quota;
    }
  }
  if (new_quotas.empty() && erased_count == 0) return;

  visit_counters({0, 0}, [&](UsageScope scope, Usage usage) {
    for (const UsageScope quota_scope : scope.list_quota_scopes()) {
      const auto quota = new_quotas.find(quota_scope);
      if (quota != new_quotas.end()) quota->second.local_usage += usage;
    }
    return true;
  });
  for (const auto& [scope, quota] : new_quotas) put_quota(scope, quota);
  header_.update([&](proto::PartitionHeader& header) {
    header.set_quota_count(header.quota_count() + new_quotas.size() - erased_count);
  });
}

Result<void> UsageTable::check_growth(UsageScope scope, Usage growth) const {
  for (const UsageScope quota_scope : scope.list_quota_scopes()) {
    if (exceeds_quota(quota_scope, growth)) return Error::kQuotaExceeded;
  }
  return {};
}

Result<void> UsageTable::check_transfer(const Object& object, std::uint64_t project) const {
  if (project == object.project) return {};
  if (object.is_directory() ? object.size > 0 : object.link_count > 1)
    return check_boundary(object, project);
  const Usage growth = get_charge(object);
  if (exceeds_quota({.project = project}, growth) || exceeds_quota({project, object.uid}, growth)) {
    return Error::kQuotaExceeded;
  }
  return {};
}

// A name that leaves counts too: its file could grow outside and return through a remaining link.
Result<void> UsageTable::check_boundary(const Object& object, std::uint64_t project) const {
  if (project == object.project || is_planted(PlantedBug::kLinkCrossesQuota)) return {};
  if (has_quota(project) || has_quota(object.project)) return Error::kCrossesQuota;
  return {};
}

bool UsageTable::has_quota(std::uint64_t project) const {
  if (header_->quota_count() == 0) return false;
  bool is_found = false;
  store_.scan_row(kQuotaRow, make_scope_column({project, 0}),
                  [&](std::string_view column, std::string_view /*value*/) {
                    is_found = parse_scope(column).project == project;
                    return false;
                  });
  return is_found;
}

bool UsageTable::exceeds_quota(UsageScope scope, Usage growth) const {
  const auto quota = find_quota(scope);
  if (!quota) return false;
  Usage total = quota->local_usage + growth;
  if (!is_planted(PlantedBug::kRemoteUsageIgnored)) total += quota->remote_usage;
  return (growth.byte_count > 0 && total.byte_count > quota->limit.byte_count) ||
         (growth.file_count > 0 && total.file_count > quota->limit.file_count);
}

std::optional<Quota> UsageTable::find_quota(UsageScope scope) const {
  if (header_->quota_count() == 0) return std::nullopt;
  const auto value = store_.get(kQuotaRow, make_scope_column(scope));
  if (!value) return std::nullopt;
  return parse_quota(*value);
}

void UsageTable::put_quota(UsageScope scope, const Quota& quota) {
  store_.put(kQuotaRow, make_scope_column(scope),
             NumericColumn(quota.limit.byte_count, quota.limit.file_count,
                           quota.local_usage.byte_count, quota.local_usage.file_count,
                           quota.remote_usage.byte_count, quota.remote_usage.file_count));
}

std::map<UsageScope, Quota> UsageTable::list_quotas() const {
  std::map<UsageScope, Quota> quotas;
  if (header_->quota_count() == 0) return quotas;
  store_.scan_row(kQuotaRow, {}, [&](std::string_view column, std::string_view value) {
    quotas.emplace_hint(quotas.end(), parse_scope(column), parse_quota(value));
    return true;
  });
  return quotas;
}

void UsageTable::visit_counters(UsageScope first_scope,
                                absl::FunctionRef<bool(UsageScope, Usage)> visitor) const {
  store_.scan_row(kUsageRow, make_scope_column(first_scope),
                  [&](std::string_view column, std::string_view value) {
                    return visitor(parse_scope(column), parse_counter(value));
                  });
}

UsageTable::Counters UsageTable::list_counters(UsageScope first_scope,
                                               std::size_t max_count) const {
  Counters counters;
  visit_counters(first_scope, [&](UsageScope scope, Usage usage) {
    counters.emplace_hint(counters.end(), scope, usage);
    return counters.size() < max_count;
  });
  return counters;
}

std::uint64_t UsageTable::compute_checksum() const {
  std::uint64_t checksum = 0;
  visit_counters({0, 0}, [&](UsageScope scope, Usage usage) {
    checksum += protocol::hash_usage(scope, usage);
    return true;
  });
  return checksum;
}

Usage decode_limit(const proto::Quota& message) {
  const QuotaUsage quota = protocol::decode(message);
  return {quota.max_bytes.value_or(Quota::kNoLimit), quota.max_files.value_or(Quota::kNoLimit)};
}

proto::Quota encode_quota(UsageScope scope, const Quota& quota) {
  proto::Quota message;
  *message.mutable_scope() = protocol::encode(scope);
  if (quota.limit.byte_count != Quota::kNoLimit) message.set_max_bytes(quota.limit.byte_count);
  if (quota.limit.file_count != Quota::kNoLimit) message.set_max_files(quota.limit.file_count);
  *message.mutable_usage() = protocol::encode(quota.local_usage + quota.remote_usage);
  return message;
}

}  // namespace tetherfs::metadata
