// Either side of a TLS handshake survives inserted, dropped, changed and repeated bytes.
#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/check.h"
#include "base/units.h"
#include "fuzz/generators.h"
#include "runtime/tls/tls_session.h"
#include "unit/runtime/test_keys.h"

namespace tetherfs::fuzz {
namespace {

using runtime::TlsSession;
using State = TlsSession::State;

constexpr std::string_view kPlaintext = "plaintext";

std::string make_record(char content_type, const std::string& body) {
  return std::string{content_type, 3, 3, 0, static_cast<char>(body.size())} + body;
}

// Returns an unencrypted record, mostly one that does not fail a handshake by its syntax.
std::string consume_record(Input& input) {
  constexpr char kChangeCipherSpec = 20;
  constexpr char kAlert = 21;
  constexpr char kApplicationData = 23;
  if (consume_one_in(input, 4)) {
    const char content_type = input.ConsumeIntegralInRange(kChangeCipherSpec, kApplicationData);
    return make_record(content_type, input.ConsumeRandomLengthString(100));
  }
  // The alerts are the warnings close_notify and user_canceled.
  const std::array records = {make_record(kAlert, {1, 0}), make_record(kAlert, {1, 90}),
                              make_record(kChangeCipherSpec, {1})};
  return consume_element(input, records);
}

void edit_bytes(Input& input, std::string& bytes) {
  const std::size_t offset = consume_integer(input) % (bytes.size() + 1);
  switch (input.ConsumeIntegralInRange(0, 4)) {
    case 0:
      bytes.insert(0, consume_record(input));
      break;
    case 1:
      bytes += consume_record(input);
      break;
    case 2:
      bytes.erase(offset, consume_integer(input));
      break;
    case 3:
      bytes += bytes.substr(offset, runtime::kMaxHandshakeBytes);
      break;
    default:
      if (!bytes.empty()) consume_element(input, bytes) = input.ConsumeIntegral<char>();
  }
}

// Follows the owner of a session, which reads from its socket again unless the session has failed.
void receive_bytes(std::string_view bytes, TlsSession& session, std::string& plaintext) {
  std::ranges::copy(bytes, session.prepare_input(bytes.size()).begin());
  session.commit_input(bytes.size());
  if (session.get_state() == State::kHandshaking) session.advance_handshake();
  if (session.get_state() == State::kEstablished) {
    std::array<char, kKibibyte> space{};
    plaintext.append(space.data(), session.decrypt(space));
  }
  check(session.get_state() == State::kFailed || !session.has_input(),
        "a session consumes all input or fails");
}

void transfer_output(Input& input, TlsSession& sender, TlsSession& receiver,
                     std::string& plaintext) {
  std::string bytes(sender.get_output());
  sender.consume_output(bytes.size());
  while (consume_one_in(input, 4)) edit_bytes(input, bytes);
  for (std::string_view rest = bytes; !rest.empty() && receiver.get_state() != State::kFailed;) {
    const std::uint64_t limit = input.ConsumeBool() ? consume_integer(input) : 0;
    const std::string_view segment = rest.substr(0, limit == 0 ? rest.size() : limit);
    receive_bytes(segment, receiver, plaintext);
    rest.remove_prefix(segment.size());
  }
}

}  // namespace

void fuzz_tls_handshake(Input& input) {
  static runtime::TestKeys keys;
  static runtime::TestKeys foreign_keys;
  static const std::array client_keys = {keys.create_context(), foreign_keys.create_context()};
  static const auto server_key = keys.create_context(runtime::kFirstServer);

  const bool is_foreign = consume_one_in(input, 8);
  TlsSession opener(client_keys.at(is_foreign ? 1 : 0), TlsSession::Side::kOpener);
  TlsSession acceptor(server_key, TlsSession::Side::kAcceptor);
  std::string opener_plaintext;
  std::string acceptor_plaintext;
  const auto run_round_trip = [&] {
    transfer_output(input, opener, acceptor, acceptor_plaintext);
    transfer_output(input, acceptor, opener, opener_plaintext);
  };
  opener.advance_handshake();
  run_round_trip();
  run_round_trip();
  for (TlsSession* session : {&opener, &acceptor}) {
    if (session->get_state() != State::kEstablished) continue;
    check(!is_foreign && session->get_peer(), "an established session has a trusted peer");
    session->encrypt(kPlaintext);
  }
  run_round_trip();
  check(kPlaintext.starts_with(opener_plaintext) && kPlaintext.starts_with(acceptor_plaintext),
        "a session decrypts only what its peer has encrypted, once");
}

}  // namespace tetherfs::fuzz
