#include "runtime/tls_session.h"

#include <algorithm>
#include <string>

#include <gmock/gmock.h>

#include "runtime/openssl.h"
#include "unit/runtime/test_keys.h"

namespace tetherfs::runtime {
namespace {

using Side = TlsSession::Side;
using State = TlsSession::State;
using testing::HasSubstr;

void transfer_bytes(std::string_view bytes, TlsSession& receiver) {
  std::ranges::copy(bytes, receiver.prepare_input(bytes.size()).begin());
  receiver.commit_input(bytes.size());
}

void transfer_output(TlsSession& sender, TlsSession& receiver) {
  transfer_bytes(sender.get_output(), receiver);
  sender.consume_output(sender.get_output().size());
}

void run_handshake(TlsSession& opener, TlsSession& acceptor) {
  opener.advance_handshake();
  transfer_output(opener, acceptor);
  acceptor.advance_handshake();
  transfer_output(acceptor, opener);
  opener.advance_handshake();
  transfer_output(opener, acceptor);
  acceptor.advance_handshake();
}

std::string decrypt_all(TlsSession& session) {
  std::string plaintext(kMebibyte, '\0');
  plaintext.resize(session.decrypt(plaintext));
  return plaintext;
}

class TlsSessionTest : public testing::Test {
 protected:
  TestKeys keys;
  std::shared_ptr<TlsContext> server_key = keys.create_context(kFirstServer);
  TlsSession acceptor{server_key, Side::kAcceptor};
};

TEST_F(TlsSessionTest, CiphertextHidesThePlaintextAndDetectsAChange) {
  TlsSession opener(keys.create_context(), Side::kOpener);
  run_handshake(opener, acceptor);
  opener.encrypt("confidential");
  std::string ciphertext(opener.get_output());
  EXPECT_THAT(ciphertext, testing::Not(HasSubstr("confidential")));
  ciphertext[8] ^= 1;
  transfer_bytes(ciphertext, acceptor);
  EXPECT_EQ(decrypt_all(acceptor), "");
  EXPECT_EQ(acceptor.get_state(), State::kFailed);
}

TEST_F(TlsSessionTest, DataSurvivesChangesOfTheTrafficKey) {
  TlsSession opener(keys.create_context(), Side::kOpener, /*records_per_traffic_key=*/2);
  run_handshake(opener, acceptor);
  std::vector<std::size_t> sizes;
  for (char letter = 'a'; letter < 'h'; ++letter) {
    opener.encrypt({&letter, 1});
    sizes.push_back(opener.get_output().size());
    transfer_output(opener, acceptor);
    EXPECT_EQ(decrypt_all(acceptor), std::string(1, letter));
  }
  EXPECT_GT(sizes[2], sizes[1]);  // It includes a KeyUpdate message.
  EXPECT_EQ(sizes[3], sizes[1]);
}

TEST_F(TlsSessionTest, ChangedBitInAnyByteYieldsNoPlaintext) {
  const auto client_key = keys.create_context();
  for (std::size_t index = 0; index < 1 + kRecordOverheadBytes; ++index) {
    TlsSession sender(client_key, Side::kOpener);
    TlsSession receiver(server_key, Side::kAcceptor);
    run_handshake(sender, receiver);
    sender.encrypt("x");
    sender.encrypt(std::string(kKibibyte, 'y'));
    std::string ciphertext(sender.get_output());
    ciphertext[index] ^= 1;
    transfer_bytes(ciphertext, receiver);
    EXPECT_EQ(decrypt_all(receiver), "") << "index " << index;
    EXPECT_EQ(receiver.get_state(), State::kFailed) << "index " << index;
  }
}

TEST_F(TlsSessionTest, RepeatedEmptyOrOversizedRecordFailsTheSession) {
  using namespace std::string_literals;
  for (const std::string& header : {""s, "\x17\3\3\0\0"s, "\x17\3\3\x40\x12"s}) {
    TlsSession sender(keys.create_context(), Side::kOpener);
    TlsSession receiver(server_key, Side::kAcceptor);
    run_handshake(sender, receiver);
    sender.encrypt("once");
    const std::string record(sender.get_output());
    transfer_bytes(record + (header.empty() ? record : header), receiver);
    EXPECT_EQ(decrypt_all(receiver), "once");
    EXPECT_EQ(receiver.get_state(), State::kFailed);
  }
}

TEST_F(TlsSessionTest, InputAndPlaintextMayBeSplitAnywhere) {
  TlsSession opener(keys.create_context(), Side::kOpener);
  run_handshake(opener, acceptor);
  std::string expected;
  while (expected.size() < 3 * kMaxRecordBytes) expected += std::to_string(expected.size());
  for (const std::size_t read_bytes : {1, 7, 5000, 20000}) {
    for (const std::size_t space_bytes : {std::size_t{3}, kMaxRecordBytes, kMaxRecordBytes + 1}) {
      opener.encrypt(expected);
      std::string received;
      std::string space(space_bytes, '\0');
      while (!opener.get_output().empty()) {
        const std::string_view part = opener.get_output().substr(0, read_bytes);
        transfer_bytes(part, acceptor);
        opener.consume_output(part.size());
        while (acceptor.has_input()) received.append(space, 0, acceptor.decrypt(space));
      }
      ASSERT_EQ(received, expected) << read_bytes << " bytes per read, space of " << space_bytes;
    }
  }
}

// The peer uses OpenSSL's record layer, as release 0.1.0 does. The parameter is this end's side.
class TlsInteroperabilityTest : public TlsSessionTest, public testing::WithParamInterface<Side> {
 protected:
  TlsInteroperabilityTest() {
    const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
    const std::shared_ptr<SSL_CTX> credentials = server_key->get_current_configuration();
    SSL_CTX_use_certificate(context.get(), SSL_CTX_get0_certificate(credentials.get()));
    SSL_CTX_use_PrivateKey(context.get(), SSL_CTX_get0_privatekey(credentials.get()));
    SSL_CTX_set_num_tickets(context.get(), 1);
    peer.reset(SSL_new(context.get()));
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (GetParam() == Side::kOpener ? SSL_set_accept_state : SSL_set_connect_state)(peer.get());
    for (int flight = 0; flight < 4; ++flight) {
      if (session.get_state() == State::kHandshaking) {
        receive_from_peer();
        session.advance_handshake();
      }
      send_to_peer();
      SSL_do_handshake(peer.get());
    }
  }

  void send_to_peer() {
    const std::string output(session.get_output());
    BIO_write(SSL_get_rbio(peer.get()), output.data(), static_cast<int>(output.size()));
    session.consume_output(output.size());
  }

  void receive_from_peer() {
    transfer_bytes(copy_memory_bio(*SSL_get_wbio(peer.get())), session);
    BIO_reset(SSL_get_wbio(peer.get()));
  }

  TlsSession session{server_key, GetParam(), /*records_per_traffic_key=*/300};
  OpenSslPointer<SSL> peer;
};

INSTANTIATE_TEST_SUITE_P(, TlsInteroperabilityTest,
                         testing::Values(Side::kOpener, Side::kAcceptor));

TEST_P(TlsInteroperabilityTest, ExchangesPaddedRecordsAndKeyUpdates) {
  ASSERT_EQ(session.get_state(), State::kEstablished);
  const int ticket_count = GetParam() == Side::kAcceptor ? 1 : 0;
  SSL_set_block_padding(peer.get(), 64);
  for (int size = 1; size < 1000; ++size) {
    if (size == 400) SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    if (size == 800) SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
    const std::string message(size, static_cast<char>(size));
    ASSERT_EQ(SSL_write(peer.get(), message.data(), size), size);
    receive_from_peer();
    ASSERT_EQ(decrypt_all(session), message);

    session.encrypt(message);
    const bool has_key_update = session.get_output().size() > size + kRecordOverheadBytes;
    ASSERT_EQ(has_key_update,
              size + ticket_count == 301 || size + ticket_count == 601 || size == 800)
        << "size " << size;
    send_to_peer();
    std::string echo(size, '?');
    ASSERT_EQ(SSL_read(peer.get(), echo.data(), size), size);
    ASSERT_EQ(echo, message);
  }
}

class TlsResumptionTest : public TlsSessionTest {
 protected:
  // Replaces `client` and `server`, and lets the server answer the first message.
  void start_handshake() {
    client.emplace(client_key, Side::kOpener).set_server_address("server:1");
    server.emplace(server_key, Side::kAcceptor);
    client->advance_handshake();
    transfer_output(*client, *server);
    server->advance_handshake();
  }

  void finish_handshake() {
    transfer_output(*server, *client);
    client->advance_handshake();
    transfer_output(*client, *server);
    server->advance_handshake();
    transfer_output(*server, *client);
    EXPECT_EQ(decrypt_all(*client), "");
  }

  void reconnect() {
    start_handshake();
    finish_handshake();
  }

  void revoke_client_key() {
    server_key->add_trust_policy(
        {.revoked_keys = {load_key_file(client_key->get_key_path()).certificate.get_id()}});
  }

  std::shared_ptr<TlsContext> client_key = keys.create_context({.squashes_root = true});
  std::optional<TlsSession> client;
  std::optional<TlsSession> server;
};

TEST_F(TlsResumptionTest, ResumedSessionKeepsBothIdentities) {
  for (int round = 0; round < 3; ++round) {
    reconnect();
    ASSERT_EQ(server->get_state(), State::kEstablished);
    EXPECT_EQ(server->is_resumed(), round > 0);
    EXPECT_TRUE(server->get_peer()->get_subject().principal.squashes_root);
    EXPECT_EQ(client->get_peer()->get_subject().principal, kFirstServer);
  }
}

TEST_F(TlsResumptionTest, RevokedKeyCannotResumeAndLearnsTheCause) {
  reconnect();
  revoke_client_key();
  reconnect();
  EXPECT_EQ(server->get_state(), State::kFailed);
  EXPECT_THAT(client->get_refusal(), HasSubstr("has been revoked"));
}

TEST_F(TlsResumptionTest, RevocationDuringAResumptionFailsIt) {
  reconnect();
  start_handshake();
  ASSERT_TRUE(server->is_resumed());
  revoke_client_key();
  finish_handshake();
  EXPECT_EQ(server->get_state(), State::kFailed);
  reconnect();
  EXPECT_THAT(client->get_refusal(), HasSubstr("has been revoked"));
}

TEST_F(TlsSessionTest, ClientKeyCannotSignKeys) {
  const Key client = load_key_file(keys.issue_key({}));
  Key signed_by_client = generate_key(client, {.role = Role::kAdmin});
  server_key->add_trust_policy({.authorities = {client.certificate.encode_pem()}});
  EXPECT_EQ(server_key->verify_certificate(signed_by_client.certificate),
            TlsContext::Verdict::kUnknownAuthority);
}

TEST_F(TlsSessionTest, IssuerNameAloneIsNotTrusted) {
  Key authority = generate_authority_key(kTestFileSystem);
  authority.certificate = keys.authority.get_signing_key().certificate;
  EXPECT_EQ(server_key->verify_certificate(generate_key(authority, {}).certificate),
            TlsContext::Verdict::kUnknownAuthority);
}

TEST_F(TlsSessionTest, RevokingAnAuthorityRevokesItsKeys) {
  server_key->add_trust_policy(
      {.revoked_keys = {keys.authority.get_signing_key().certificate.get_id()}});
  TlsSession opener(keys.create_context(), Side::kOpener);
  run_handshake(opener, acceptor);
  EXPECT_EQ(acceptor.get_state(), State::kFailed);
  EXPECT_THAT(acceptor.get_refusal(), HasSubstr("has been revoked"));
}

}  // namespace
}  // namespace tetherfs::runtime
