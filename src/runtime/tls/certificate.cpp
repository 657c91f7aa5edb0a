#include "runtime/tls/certificate.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>
#include <vector>

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/pem.h>

#include "base/check.h"
#include "runtime/tls/openssl.h"

namespace tetherfs::runtime {
namespace {

// The attributes of the subject name. Numbers have 16 hexadecimal digits.
constexpr int kFileSystemAttribute = NID_organizationName;
constexpr int kRoleAttribute = NID_organizationalUnitName;
constexpr int kKeyIdAttribute = NID_commonName;
constexpr int kServerAttribute = NID_userId;
constexpr int kRestrictionAttribute = NID_title;
constexpr int kLabelAttribute = NID_description;

constexpr std::string_view kRootSquash = "root-squash";
constexpr std::string_view kReadOnly = "read-only";
constexpr std::string_view kProjectPrefix = "project=";
constexpr std::string_view kRootPrefix = "root=";
constexpr std::array<std::string_view, 4> kRoleNames = {"client", "admin", "server", "authority"};

std::string format_number(std::uint64_t number) { return fmt::format("{:016x}", number); }

std::optional<std::uint64_t> parse_number(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, 16);
  return format_number(number) == text ? std::optional(number) : std::nullopt;
}

// Returns "" if `name` lacks `attribute`.
std::string get_attribute(const X509_NAME& name, int attribute) {
  const int index = X509_NAME_get_index_by_NID(&name, attribute, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(&name, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<std::size_t>(ASN1_STRING_length(value))};
}

void add_attribute(X509_NAME& name, int attribute, std::string_view value) {
  check(X509_NAME_add_entry_by_NID(&name, attribute, MBSTRING_ASC,
                                   reinterpret_cast<const unsigned char*>(value.data()),
                                   static_cast<int>(value.size()), -1, 0) == 1,
        "OpenSSL accepts an attribute of a subject name");
}

std::string format_restrictions(const Principal& principal) {
  std::vector<std::string> restrictions;
  if (principal.squashes_root) restrictions.emplace_back(kRootSquash);
  if (principal.is_read_only) restrictions.emplace_back(kReadOnly);
  for (const std::uint64_t project : principal.projects) {
    restrictions.emplace_back(kProjectPrefix) += format_number(project);
  }
  if (!principal.projects.empty()) {
    restrictions.emplace_back(kRootPrefix) += format_number(to_underlying(principal.root));
  }
  return fmt::to_string(fmt::join(restrictions, ","));
}

// Returns nothing unless `text` is a result of format_restrictions.
std::optional<Principal> parse_restrictions(const std::string& text) {
  Principal principal;
  const std::vector<std::string> restrictions = absl::StrSplit(text, ',');
  for (const std::string_view restriction : restrictions) {
    const std::uint64_t value =
        parse_number(restriction.substr(restriction.find('=') + 1)).value_or(0);
    principal.squashes_root |= restriction == kRootSquash;
    principal.is_read_only |= restriction == kReadOnly;
    if (restriction.starts_with(kProjectPrefix)) principal.projects.push_back(value);
    if (restriction.starts_with(kRootPrefix)) principal.root = ObjectId{value};
  }
  return format_restrictions(principal) == text ? std::optional(principal) : std::nullopt;
}

void encode_subject(const KeyDescription& subject, X509_NAME& name) {
  const Principal& principal = subject.principal;
  add_attribute(name, kFileSystemAttribute, format_number(to_underlying(subject.file_system)));
  add_attribute(name, kRoleAttribute, get_role_name(principal.role));
  add_attribute(name, kKeyIdAttribute, format_key_id(subject.id));
  if (principal.role == Role::kServer) {
    add_attribute(name, kServerAttribute, format_number(to_underlying(principal.server)));
  }
  if (const std::string restrictions = format_restrictions(principal); !restrictions.empty()) {
    add_attribute(name, kRestrictionAttribute, restrictions);
  }
  if (!subject.label.empty()) add_attribute(name, kLabelAttribute, subject.label);
}

// An unknown role or restriction is refused, so an old server never ignores a newer restriction.
std::optional<KeyDescription> decode_subject(const X509_NAME& name) {
  const auto file_system = parse_number(get_attribute(name, kFileSystemAttribute));
  const auto id = parse_key_id(get_attribute(name, kKeyIdAttribute));
  const auto* role = std::ranges::find(kRoleNames, get_attribute(name, kRoleAttribute));
  const auto server = parse_number(get_attribute(name, kServerAttribute));
  auto principal = parse_restrictions(get_attribute(name, kRestrictionAttribute));
  if (!file_system || !id || role == kRoleNames.end() || !principal) return std::nullopt;
  principal->role = static_cast<Role>(role - kRoleNames.begin());
  principal->server = static_cast<ServerId>(server.value_or(0));
  return KeyDescription{.file_system = FileSystemId{*file_system},
                        .id = *id,
                        .principal = std::move(*principal),
                        .label = get_attribute(name, kLabelAttribute)};
}

}  // namespace

Certificate::Certificate(X509& certificate, KeyDescription subject, KeyId issuer_id)
    : certificate_(&certificate, X509_free), subject_(std::move(subject)), issuer_id_(issuer_id) {
  X509_up_ref(&certificate);
}

std::optional<Certificate> Certificate::parse(X509& certificate) {
  std::optional<KeyDescription> subject = decode_subject(*X509_get_subject_name(&certificate));
  const std::optional<KeyDescription> issuer = decode_subject(*X509_get_issuer_name(&certificate));
  if (!subject || !issuer) return std::nullopt;
  return Certificate(certificate, std::move(*subject), issuer->id);
}

std::vector<Certificate> Certificate::parse_pem(std::string_view pem) {
  const OpenSslPointer<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  std::vector<Certificate> certificates;
  while (const OpenSslPointer<X509> next{PEM_read_bio_X509(input.get(), {}, {}, {})}) {
    if (std::optional<Certificate> parsed = parse(*next)) certificates.push_back(*parsed);
  }
  ERR_clear_error();
  return certificates;
}

Certificate Certificate::create(const KeyDescription& subject, EVP_PKEY& key,
                                const Certificate* issuer, EVP_PKEY& issuer_key) {
  const OpenSslPointer<X509> owner(X509_new());
  X509* certificate = owner.get();
  encode_subject(subject, *X509_get_subject_name(certificate));
  const X509* signer = issuer != nullptr ? issuer->get_native_handle() : certificate;
  // RFC 5280, 4.1.2.5 reserves the second time for a certificate without an expiry.
  check(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
            ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
            ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                                    to_underlying(subject.id)) == 1 &&
            X509_set_issuer_name(certificate, X509_get_subject_name(signer)) == 1 &&
            X509_set_pubkey(certificate, &key) == 1 &&
            X509_sign(certificate, &issuer_key, EVP_sha256()) > 0,
        "OpenSSL signs a certificate");
  return {*certificate, subject, issuer != nullptr ? issuer->get_id() : subject.id};
}

bool Certificate::is_signed_by(const Certificate& authority) const {
  const bool is_signed =
      authority.subject_.principal.role == Role::kAuthority && issuer_id_ == authority.get_id() &&
      X509_verify(certificate_.get(), X509_get0_pubkey(authority.certificate_.get())) == 1;
  if (!is_signed) ERR_clear_error();
  return is_signed;
}

std::string Certificate::encode_pem() const {
  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()));
  check(PEM_write_bio_X509(output.get(), certificate_.get()) == 1, "OpenSSL encodes a certificate");
  return copy_memory_bio(*output);
}

std::string_view get_role_name(Role role) { return kRoleNames.at(to_underlying(role)); }

std::string format_key_id(KeyId id) { return format_number(to_underlying(id)); }

std::optional<KeyId> parse_key_id(std::string_view text) {
  const std::optional<std::uint64_t> number = parse_number(text);
  return number ? std::optional(KeyId{*number}) : std::nullopt;
}

std::string describe_principal(const Principal& principal) {
  if (principal.role == Role::kServer) {
    return fmt::format("the key of server {}", to_underlying(principal.server));
  }
  if (principal.role != Role::kClient)
    return fmt::format("an {} key", get_role_name(principal.role));
  std::string text = principal.is_read_only ? "a read-only client key" : "a client key";
  if (!principal.projects.empty())
    text += fmt::format(" for project id {}", fmt::join(principal.projects, ", "));
  return principal.squashes_root ? text + " that squashes root" : text;
}

}  // namespace tetherfs::runtime
